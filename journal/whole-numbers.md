# Training in whole numbers

**The problem.** On Zen 5 the network's products were 26% of a job and near the peak of bfloat16, and [folded columns](folded-columns.md) another 19%. With AVX2 both cost three times as much.
Bytes have twice the peak of bfloat16 with VNNI, and 2.7 times that of float32 with AVX2.

| ns a row, 10 million rows of `generate ads` | bfloat16 | Bytes | And halves |
| --- | --: | --: | --: |
| Products | 1,530 | 910 | 930 |
| Packing | 110 | 160 | 170 |
| Folded columns | 1,100 | 1,080 | 680 |
| Held-out loss | 0.11967 | 0.11962 | 0.11965 |
