nightjar_module(weights nightjar_protocol)
# Lets comparisons become vector selects. It changes no result.
target_compile_options(nightjar_weights PRIVATE -fno-trapping-math)
