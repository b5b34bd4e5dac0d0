pkg_check_modules(hwy REQUIRED IMPORTED_TARGET GLOBAL libhwy)
nightjar_module(protocol nightjar_base protobuf::libprotobuf PkgConfig::hwy)
