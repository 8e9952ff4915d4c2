# A join token outlived its creator

- **Case:** a lead. **Found by** the independent test of the guards.
- **Symptom:** an admin token still worked after `node remove` of the gateway that had created it. The same held for a revoked administrator.
- **Cause:** a token did not record its creator.
- **Fix:** it does, and ends with that certificate. Tokens from before the upgrade last until they expire.
- **Cost:** create a token after the removal, or on another gateway.
- **Test:** `TestTokenIsRevokedWithItsCreator`.
