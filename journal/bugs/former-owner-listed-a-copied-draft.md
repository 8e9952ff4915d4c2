# A former owner listed an NFS file as unpublished for good

- **Found by** an independent tester (a model).
- **Symptom:** an NFS host had a synced, open file during `ownership transfer`. Its conflict copy was in the bucket, but
  two minutes later `status` still named the file, so the procedure for a move never permitted the stop of the first site.
- **Cause:** `status` merged the replicated drafts with the NFS server's sample of dirty files, which does not learn of the copy.
- **Fix:** a former owner reports only the replicated drafts. They have every durable write, and its hosts can publish no other.
- **Cost:** none.
- **Test:** `TestFormerOwnerListsNoFileWhoseDraftItHasCopied`.
