# On SeaweedFS a listing before the probe omitted directories

- **Case:** objects/12. **Found by** the independent test of the object side.
- **Symptom:** for about 5 s after the start of a new cluster, directories that begin with deleted keys were absent.
- **Cause:** until the probe ended, the gateway trusted a listing of one key to show whether a prefix is empty. SeaweedFS answers it with an empty page.
- **Fix:** before the probe such an empty answer fails the listing, which is repeated.
- **Cost:** a directory whose emptied prefix has over 500 versions, or none, is listed only after the probe.
- **Test:** `TestEmptyListingOfASubdirectoryIsNotTrustedBeforeTheProbe`, on a mock of the store.
