nightjar_module(models nightjar_calibration nightjar_client nightjar_model_io)
# These let loops with sums and comparisons of floats vectorize. Only servers must be bit-identical.
target_compile_options(nightjar_models PRIVATE -fopenmp-simd -fno-trapping-math -ffp-contract=fast)
