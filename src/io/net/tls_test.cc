#include "io/net/tls.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "io/net/local_connection.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

struct TlsEnd {
  TlsEnd(Tls::Side side, ByteView secret, const std::string& name = "")
      : context(secret, /*records_per_key=*/3), tls(context, side, name) {}

  std::string Hear(ByteView input) {
    ByteView output;
    if (status.ok()) status = tls.Handshake(input, output);
    return std::string(output);
  }

  std::string Encrypt(ByteView text) {
    SendQueue queue;
    queue.Add(FrameType::kEntry, "8 bytes.", Share(Bytes(text)));
    std::string wire;
    while (queue.size() > 0) wire += tls.Encrypt(queue).value();
    return wire;
  }

  // Takes `wire` in small pieces, and into small room. Returns the frame's body.
  absl::StatusOr<std::string> Decrypt(ByteView wire) {
    std::string text;
    for (size_t at = 0; at < wire.size(); at += 1001) {
      ByteView input = wire.substr(at, 1001);
      std::array<char, 700> room{};
      for (size_t count = room.size(); count == room.size();) {
        NJ_ASSIGN_OR_RETURN(count, tls.Decrypt(input, room));
        text.append(room.data(), count);
      }
    }
    return text.substr(16);
  }

  TlsContext context;
  Tls tls;
  absl::Status status;
};

bool Shake(TlsEnd& dialer, TlsEnd& listener) {
  listener.Hear(dialer.Hear(listener.Hear(dialer.Hear(""))));
  EXPECT_EQ(dialer.tls.established(), listener.tls.established());
  return listener.tls.established();
}

class TlsTest : public testing::Test {
 protected:
  TlsEnd dialer_{Tls::Side::kDialer, "secret"};
  TlsEnd listener_{Tls::Side::kListener, "secret"};
};

TEST_F(TlsTest, HidesTextAcrossManyChangesOfKey) {
  ASSERT_TRUE(Shake(dialer_, listener_));
  EXPECT_FALSE(listener_.tls.local());
  const std::string text(400'000, 'x');
  for (int round = 0; round < 2; ++round) {
    const std::string wire = dialer_.Encrypt(text);
    EXPECT_EQ(wire.find("xxxxxxxx"), std::string::npos);
    EXPECT_TRUE(listener_.Decrypt(wire).value() == text);
    EXPECT_TRUE(dialer_.Decrypt(listener_.Encrypt(text)).value() == text);
  }
}

TEST_F(TlsTest, RefusesAlteredBytes) {
  ASSERT_TRUE(Shake(dialer_, listener_));
  std::string wire = dialer_.Encrypt("8 bytes.");
  wire[20] ^= 1;
  EXPECT_THAT(listener_.Decrypt(wire).status().ToString(), HasSubstr("bad record mac"));
}

TEST_F(TlsTest, RefusesARecordedHandshake) {
  const std::string hello = dialer_.Hear("");
  const std::string finished = dialer_.Hear(listener_.Hear(hello));
  TlsEnd second(Tls::Side::kListener, "secret");
  second.Hear(hello + finished);
  EXPECT_FALSE(second.status.ok() || second.tls.established());
}

TEST_F(TlsTest, BothEndsNameAWrongSecret) {
  TlsEnd stranger(Tls::Side::kDialer, "wrong");
  EXPECT_FALSE(Shake(stranger, listener_));
  for (const absl::Status& status : {stranger.status, listener_.status}) {
    EXPECT_TRUE(absl::IsUnauthenticated(status)) << status;
    EXPECT_THAT(status.ToString(), HasSubstr("different secret"));
  }
}

TEST_F(TlsTest, RefusesAListenerWithACertificateInPlaceOfTheKey) {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                      EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  const std::shared_ptr<SSL> server(SSL_new(context.get()), SSL_free);
  ASSERT_EQ(SSL_use_cert_and_key(server.get(), certificate.get(), key.get(), nullptr, 1), 1);
  const std::string hello = dialer_.Hear("");
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  BIO_write(SSL_get_rbio(server.get()), hello.data(), static_cast<int>(hello.size()));
  SSL_accept(server.get());
  char* answer = nullptr;
  const size_t size = BIO_get_mem_data(SSL_get_wbio(server.get()), &answer);
  dialer_.Hear({answer, size});
  EXPECT_THAT(dialer_.status.ToString(), HasSubstr("certificate verify failed"));
}

TEST_F(TlsTest, NamesAReleaseWithoutTls) {
  for (TlsEnd* end : {&dialer_, &listener_}) {
    end->Hear(ByteView("NJAR\1\0\0\0twenty-four random bytes", 32));
    EXPECT_THAT(end->status.ToString(), HasSubstr("release without TLS"));
  }
}

TEST_F(TlsTest, IsLocalOnlyIfBothEndsGiveOneName) {
  for (const std::string theirs : {"", "here", "there"}) {
    TlsEnd dialer(Tls::Side::kDialer, "secret", "here");
    TlsEnd listener(Tls::Side::kListener, "secret", theirs);
    ASSERT_TRUE(Shake(dialer, listener));
    EXPECT_EQ(dialer.tls.local(), theirs == "here");
    EXPECT_EQ(listener.tls.local(), theirs == "here");
  }
}

TEST(LocalConnectionName, CoversAddressesAndPorts) {
  const auto name = [](const char* from, uint16_t port, const char* to) {
    return LocalConnectionName({asio::ip::make_address(from), port},
                               {asio::ip::make_address(to), 80});
  };
  EXPECT_EQ(name("10.0.0.1", 1, "10.0.0.2"), "");
  EXPECT_NE(name("10.0.0.1", 1, "10.0.0.1"), name("10.0.0.1", 2, "10.0.0.1"));
  EXPECT_EQ(name("127.0.0.1", 1, "127.0.0.1"), name("::ffff:127.0.0.1", 1, "::ffff:127.0.0.1"));
}

}  // namespace
}  // namespace nightjar
