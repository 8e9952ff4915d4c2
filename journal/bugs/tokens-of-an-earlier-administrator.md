# At a second site, the tokens of a revoked administrator stayed valid

- **Found by** an independent tester (a model), as a gap in [an earlier fix](certificates-of-an-earlier-site.md).
- **Symptom:** an administrator of the first site created a token at the second, and was revoked by name. The token still let a machine join as an administrator. `certificate revoke ""` also exited with 0.
- **Cause:** a revocation deletes the tokens of the holders in the inventory, which had this one only after a renewal.
- **Fix:** at a later site, an administrator enters the inventory before its token is stored. That covers a revocation by serial too, and changes no command. The empty name is refused.
- **Cost:** one more command for such a token, and `rotate-ca` then waits for that administrator as for any other.
- **Limit:** a token that the previous release has created stays valid until it expires.
- **Test:** `TestSecondSiteRevokesTheTokensOfAnAdministratorOfTheFirst`.
