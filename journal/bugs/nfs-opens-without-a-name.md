# NFS opens of `/dev/stderr`, bind mounts and FIFOs failed

- **Found by** two independent testers (models).
- **Symptoms:** `ESTALE` for `/dev/stderr` and for a bind-mounted file after a save. `EIO` for a FIFO that the host had not looked up. Sockets and FIFOs lost their peers with the host's lease.
- **Cause:** the server refused a handle to get an OPEN by name, which those paths never send. Linux does not look a name up after `NFS4ERR_WRONG_TYPE`, and finds a peer by a handle that had the lease.
- **Fix:** the third OPEN of one handle without a request by name gets `NFS4ERR_DELAY`, and its repetition is served. The delay lets the first attempts of three processes, which look alike, open by name. FIFOs and sockets answer `NFS4ERR_SYMLINK`, and their handles have no lease.
- **Cost:** such an open takes 100 ms.
- **Tests:** `TestScriptGetsTheResultOfALocalDisk`, `TestBindMountedFileOpensAfterASave`, `TestFIFOOpensWithoutALookupAndKeepsItsHandleAcrossLeases`.
