nightjar_module(train nightjar_models)
# The models' inline loops are compiled here too.
target_compile_options(nightjar_train PRIVATE -fopenmp-simd -fno-trapping-math -ffp-contract=fast)
add_open_test(train RedoneSpan.DISABLED_AFarSlowerOneKeepsThePromise SecondsWithoutCommit)
