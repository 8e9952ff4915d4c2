# A descriptor missed another host's first extended attribute

- **Found by** the independent test of the clients, as a lead.
- **Symptom:** `flistxattr` stayed empty.
- **Cause:** the mount trusted the last lookup's report that the file has none, and a call by descriptor makes no lookup.
- **Fix:** it refreshes that report for an open file and for a directory.
- **Cost:** one request for each such call on an open file.
- **Test:** `TestDescriptorSeesAnotherHostsFirstExtendedAttribute`.
