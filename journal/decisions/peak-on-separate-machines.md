# The peak on separate machines, with cluster version 4

## Questions

One 32-core machine holds 0.3x. Its disk takes neither the 380 GB that ten minutes at 1x leave in the store, nor the syncs of six replicas at that rate
([early-collections.md](early-collections.md)), and 4x needs over 150 cores. So only more machines can answer these:

1. Does 1x hold for 10 minutes on 400 mounts with the `s3` profile, through a gateway's power loss and a partition?
2. Does 4x hold for 2 minutes, with the gateways' CPU per operation within 25% of that at 1x?

The smallest cluster for the first has about 20 store nodes, because each has 23 GB of free disk. [separate-machines.md](separate-machines.md) has the earlier attempts, which failed.

After the third long run, one more: does the overload that followed the partition remain with 14 gateways and a third more cores for the store?
