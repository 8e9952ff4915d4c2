# `certificate list` showed the expiry of a certificate that its host could not store

- **Case:** a lead of the independent test of the core.
- **Symptom:** each renewal of a host with a read-only TLS directory added a certificate to the list, so the host looked valid after its own had expired.
- **Cause:** the cluster records a certificate before it releases it, and lists the latest expiry.
- **Fix:** the request says that the directory is not writable. The cluster then issues nothing, and the holder logs the cause and the expiry.
- **Rejected:** listing the certificate that a holder claims to have. A holder could then look expired while it has a valid one.
- **Not covered:** a write that fails for another reason, such as a full disk.
- **Cost:** one system call every 15 s.
- **Test:** `TestReadOnlyTLSDirectoryGetsNoCertificate`.
