// Looks for credentials with AWS's default chain. Prints the key's id, its secret, the session's
// token and the Unix time at which they expire, a line each. Problems go to standard error.
#include <aws/auth/credentials.h>
#include <aws/common/logging.h>
#include <aws/io/channel_bootstrap.h>
#include <aws/io/event_loop.h>
#include <aws/io/tls_channel_handler.h>
#include <unistd.h>

#include <cstdlib>
#include <iostream>
#include <string>

namespace {

constexpr unsigned kPatienceSeconds = 30;

// Skips destructors, as the library's threads still run.
[[noreturn]] void Fail(int error) {
  std::cerr << aws_error_str(error) << '\n';
  _exit(1);
}

template <typename T>
T* Made(T* object) {
  if (object == nullptr) Fail(aws_last_error());
  return object;
}

void Print(aws_credentials* credentials, int error, void*) {
  if (credentials == nullptr) Fail(error);
  for (const aws_byte_cursor text : {aws_credentials_get_access_key_id(credentials),
                                     aws_credentials_get_secret_access_key(credentials),
                                     aws_credentials_get_session_token(credentials)}) {
    std::cout << std::string_view(reinterpret_cast<const char*>(text.ptr), text.len) << '\n';
  }
  std::cout << aws_credentials_get_expiration_timepoint_seconds(credentials) << std::flush;
  _exit(0);
}

// AWS's other tools take a URL in this variable, but this library takes a host's name.
void ReduceToHost(const char* variable) {
  const char* value = std::getenv(variable);
  if (value == nullptr || !std::string_view(value).starts_with("https://")) return;
  const std::string rest = value + std::string_view("https://").size();
  setenv(variable, rest.substr(0, rest.find('/')).c_str(), 1);
}

aws_tls_ctx* TlsClient(aws_allocator* allocator) {
  aws_tls_ctx_options options{};
  aws_tls_ctx_options_init_default_client(&options, allocator);
  const char* bundle = std::getenv("AWS_CA_BUNDLE");
  if (bundle == nullptr) bundle = std::getenv("SSL_CERT_FILE");
  if (bundle != nullptr && *bundle != '\0' &&
      aws_tls_ctx_options_override_default_trust_store_from_path(&options, nullptr, bundle) != 0) {
    Fail(aws_last_error());
  }
  return Made(aws_tls_client_ctx_new(allocator, &options));
}

}  // namespace

int main() {
  alarm(kPatienceSeconds);
  setenv("OPENSSL_CONF", "/dev/null", 0);  // Its default is a path on the machine that built this.
  ReduceToHost("AWS_ENDPOINT_URL_STS");
  aws_allocator* allocator = aws_default_allocator();
  aws_auth_library_init(allocator);
  aws_logger logger{};
  aws_logger_standard_options logging{.level = AWS_LL_WARN, .file = stderr};
  aws_logger_init_noalloc(&logger, allocator, &logging);
  aws_logger_set(&logger);

  aws_event_loop_group* loops = Made(aws_event_loop_group_new_default(allocator, 1, nullptr));
  const aws_host_resolver_default_options resolving{.max_entries = 4, .el_group = loops};
  const aws_client_bootstrap_options connecting{
      .event_loop_group = loops,
      .host_resolver = Made(aws_host_resolver_new_default(allocator, &resolving))};
  const aws_credentials_provider_chain_default_options chain{
      .bootstrap = Made(aws_client_bootstrap_new(allocator, &connecting)),
      .tls_ctx = TlsClient(allocator)};
  aws_credentials_provider* provider =
      Made(aws_credentials_provider_new_chain_default(allocator, &chain));
  if (aws_credentials_provider_get_credentials(provider, Print, nullptr) != 0) {
    Fail(aws_last_error());
  }
  while (true) pause();
}
