# Folded columns

**The problem.** Without AMX, the network's products took a third to four fifths of a job, and their kernels were near the processor's peak. Five sixths of those products are the first layer's. So only less arithmetic could help.

Most columns have few values. In 512 rows of `generate ads`, 22 of the 39 have at most 75 distinct ids, and 830 together. The product of an embedding with its column's rows of the first layer is the same in every row that has the id.
So a thread takes it once for a group of rows, and each row adds 256 floats in place of 4,096 multiplications. Backward, it first adds the rows' slopes up by id. The gradients are the same, to rounding.

[Whole numbers](whole-numbers.md) have since replaced bfloat16 on vectors, and doubled the groups.

Figures are ns a row for learning, on one thread of the Xeon at a load of 30 to 50, with steps of 4,096 rows of `generate ads`. Each is the least of several runs, since the neighbours only ever add.

| Arithmetic | Before | Folded |
| --- | --: | --: |
| float32, AVX2 | 15,800 | 8,150 |
| float32, AVX-512 | 8,970 | 5,380 |
| bfloat16, AVX-512, which this processor is slow at | 16,000 | 8,800 |
| bfloat16, AMX (before: the same code, with no column folded) | 1,860 | 2,240 |

- **It loses with AMX,** which is therefore not folded. The three products of a column take 1.5 tile products a row, and the adding takes 32 loads and 16 stores.
- The products by id are float32, since their depth of 16 fills only half a tile, and they then need no packing. So a column must repeat more to gain in bfloat16: four rows an id, against 1.5. The four is calculated from Zen 5's peaks, not measured.
- A step chooses its columns from its first rows. A wrong choice costs only time.
- Products are kept for a group of 768 rows, and 32 units at a time. For a whole step they would take 2.4 MB each way, and the threads would have to wait for each other. Groups of 512 to 2,048 rows were alike within the noise, and so were bands of 200 to 1,000 strips.
- Lists are not folded, and nothing is under cross layers, which multiply the columns with each other first.

**Not built:** a backward pass for only a weighted sample of the unclicked rows. It would halve the products on every processor, but every row must train the network.
