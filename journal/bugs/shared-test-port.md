# Two local clusters reserved one port

- **Found by:** CI, in two tests that failed with "address already in use".
- **Cause:** a restarted `dev` cluster binds the ports of its previous run with `SO_REUSEADDR`, which also succeeds while another cluster has reserved that port. The webhook test chose its port without a reservation.
- **Fix:** a reservation also binds an abstract Unix socket that is named after the address, which is exclusive. The webhook test reserves its port.
- **Cost:** one more descriptor for each address of a local cluster.
- **Test:** `TestPortOfPreviousRunIsNotSharedWithAnotherCluster`.
