nightjar_module(models nightjar_calibration nightjar_client nightjar_model_io)
# These let loops with sums and comparisons of floats vectorize. Only servers must be bit-identical.
target_compile_options(nightjar_models PRIVATE -fopenmp-simd -fno-trapping-math -ffp-contract=fast)
# Their tiles stay in registers only when fully optimized, and sanitized builds would crawl otherwise.
set_source_files_properties(deep/multiply.cc deep/multiply_bfloat16.cc deep/multiply_bytes.cc deep/strip_sums.cc
                            deep/column_products.cc deep/packed_factors.cc deep/rectified_layer.cc PROPERTIES COMPILE_OPTIONS -O3)
# Each instruction set takes up to half a minute under the sanitizers, and these add nothing here.
set_source_files_properties(deep/multiply.cc deep/strip_sums.cc
                            PROPERTIES COMPILE_DEFINITIONS "HWY_DISABLED_TARGETS=(HWY_AVX3_DL|HWY_SSSE3)")
set_source_files_properties(deep/multiply_bytes.cc
                            PROPERTIES COMPILE_DEFINITIONS "HWY_DISABLED_TARGETS=(HWY_AVX3_DL|HWY_SSSE3|HWY_SSE4)")
