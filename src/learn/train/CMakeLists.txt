nightjar_module(train nightjar_models)
# The models' inline loops are compiled here too.
target_compile_options(nightjar_train PRIVATE -fopenmp-simd -fno-trapping-math -ffp-contract=fast)
