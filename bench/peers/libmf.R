# LIBMF, through its R package recosystem. See ../factorization.py for the arguments and output.
library(recosystem)
paths <- commandArgs(trailingOnly = TRUE)
cpu <- function() sum(proc.time()[1:2])
ratings <- function(path) scan(path, list(0L, 0L, 0), quiet = TRUE)

# Twice as fast as the package's own file reader.
train <- ratings(paths[1])
loaded <- cpu()
test <- ratings(paths[2])
input <- file("stdin", "r")
while (length(line <- readLines(input, 1)) > 0) {
  setting <- scan(text = line, quiet = TRUE)
  set.seed(1)
  model <- Reco()
  start <- cpu()
  model$train(data_memory(train[[1]], train[[2]], train[[3]]), out_model = NULL, opts = list(
    niter = setting[1], dim = setting[2], lrate = setting[3], costp_l2 = setting[4],
    costq_l2 = setting[4], nthread = 1, verbose = FALSE
  ))
  fitted <- cpu() - start
  guesses <- model$predict(data_memory(test[[1]], test[[2]]), out_memory())
  guesses <- pmin(pmax(guesses, min(train[[3]])), max(train[[3]]))
  cat(sqrt(mean((guesses - test[[3]])^2)), loaded + fitted, fitted, "\n")
  flush(stdout())
}
