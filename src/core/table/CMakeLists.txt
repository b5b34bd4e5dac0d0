nightjar_module(table nightjar_protocol PkgConfig::hwy)
# Lets comparisons become vector selects. It changes no result.
target_compile_options(nightjar_table PRIVATE -fno-trapping-math)
