# A conflict copy lacked the KMS key and tags of its document

- **Case:** objects/03. **Found by** the independent test of the object side.
- **Symptom:** a rewrite or a temporary file that lost a race was stored without encryption, tags or user metadata.
- **Cause:** only a copy that referred to an object inherited from it. A rewrite refers to none, and a displaced file dropped what it had yet to inherit.
- **Fix:** a displaced file passes that on. The first export of any other copy reads up to 4 versions of the original key. It inherits everything from the [base of the save](base-of-conflict-copy.md),
  and only the encryption from the newer ones. A temporary file inherits from [the version that the winner has replaced](conflict-copy-of-an-unexported-base.md).
- **Failed attempt:** inheriting from the winner too gave private bytes its public tag and its `Content-Encoding` (retest-sync/02, found by the independent retest).
- **Cost:** a listing and up to 8 HEADs for each such copy.
- **Tests:** `TestConflictCopyKeepsTheKMSKeyAndTags`, `TestConflictCopyTakesOnlyTheKMSKeyOfTheWinner`.
