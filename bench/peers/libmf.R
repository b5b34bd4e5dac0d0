# LIBMF, through its R package recosystem. See ../factorization.py for the arguments and output.
library(recosystem)
paths <- commandArgs(trailingOnly = TRUE)
cpu <- function() sum(proc.time()[1:2])
started <- cpu()
train <- scan(paths[1], list(0L, 0L, 0), quiet = TRUE)
test <- scan(paths[2], list(0L, 0L, 0), quiet = TRUE)
settings <- readLines("stdin")

for (line in settings) {
  setting <- scan(text = line, quiet = TRUE)
  model <- Reco()
  fit <- function(source) {
    set.seed(1)
    start <- cpu()
    model$train(source, out_model = NULL, opts = list(
      niter = setting[1], dim = setting[2], lrate = setting[3], costp_l2 = setting[4],
      costq_l2 = setting[4], nthread = 1, verbose = FALSE
    ))
    cpu() - start
  }
  # Its own reader is faster than `scan`. Tuning does not need this figure.
  whole <- if (length(settings) == 1) started + fit(data_file(paths[1])) else 0
  fitting <- fit(data_memory(train[[1]], train[[2]], train[[3]]))
  guesses <- model$predict(data_memory(test[[1]], test[[2]]), out_memory())
  guesses <- pmin(pmax(guesses, min(train[[3]])), max(train[[3]]))
  cat(sqrt(mean((guesses - test[[3]])^2)), whole, fitting, "\n")
}
