nightjar_module(learn nightjar_client nightjar_model)
# These let loops with sums and comparisons of floats vectorize. Only servers must be bit-identical.
target_compile_options(nightjar_learn PRIVATE -fopenmp-simd -fno-trapping-math -ffp-contract=fast)
