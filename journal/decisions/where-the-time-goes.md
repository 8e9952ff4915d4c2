# Where the time goes at full size

## Questions

One 32-core machine holds 0.3x, so only separate machines can answer these:

1. At 1x on 400 mounts and 10 gateways, what do the slowest 1% of the actions wait for?
2. What does each change gain there by itself, and does the cluster recover from a power loss and a partition?
3. Where is the knee between 1x and 4x, and is every save whole beyond it?

The smallest cluster for the first two has 10 gateways of 8 cores, 10 store nodes of 8 and 20 hosts of 6.
