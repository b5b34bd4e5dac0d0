# Where the deep night's time goes

## Questions for a calm night, before any change

Earlier nights all had faults, and nobody recorded what each machine did. The plan for speed rests on a simulator and on [a rig](pace-rig.md) that disagree about what is full. Only a hundred real machines can say:

1. How long does a calm night take with the default settings, and how far is that from the hardware's limit?
2. On the slowest machines, is the server's thread full, or the tunnel's, or the disk?
3. How long are the tails of training and of the export, and who is last?
