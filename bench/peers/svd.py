"""scikit-surprise's SVD. See ../factorization.py for the arguments and output."""

import sys
import time
from pathlib import Path

import surprise  # type: ignore[import-not-found]

reader = surprise.Reader(sep=" ", rating_scale=(-10, 20))
train = surprise.Dataset.load_from_file(sys.argv[1], reader).build_full_trainset()
loaded = time.process_time()
ratings = [rating for _, _, rating in train.all_ratings()]
train.rating_scale = min(ratings), max(ratings)
test = [reader.parse_line(line)[:3] for line in Path(sys.argv[2]).read_text().splitlines()]
for line in sys.stdin:
    epochs, rank, rate, l2 = map(float, line.split())
    model = surprise.SVD(int(rank), int(epochs), lr_all=rate, reg_all=l2, random_state=1)
    start = time.process_time()
    model.fit(train)
    fitted = time.process_time() - start
    rmse = surprise.accuracy.rmse(model.test(test), verbose=False)
    print(rmse, loaded + fitted, fitted, flush=True)
