find_package(OpenSSL 3 REQUIRED)
nightjar_module(net nightjar_os OpenSSL::SSL)
# Asio picks its allocator by include order, so two files could otherwise disagree.
target_compile_definitions(nightjar_net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
# <linux/tcp.h> clashes with the C library's header, which Asio includes.
set_source_files_properties(tcp_options.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
