# An NFS listing ended early after a takeover

- **Found by** three independent testers (models).
- **Symptom:** a program that removed what it had listed got a normal end of the directory, with files left.
- **Cause:** a cookie was the hash of a name in a listing by name, so it needed the gateway's memory or its entry. Linux reports `NFS4ERR_BAD_COOKIE` as the end.
- **Fix:** up to 65,536 entries are listed in the order of their cookies, which needs no state. A larger directory is listed by name, and a cookie that cannot be found gives `EIO`.
- **Rejected:** a cookie that names the next entry, because Linux resumes from the start of its cached page, whose entries are gone too. Restarting the listing would repeat entries. The order of cookies for every size would need a scan of millions of entries for each reply.
- **Cost:** the order is no longer alphabetical, and a READDIR reads its whole directory unless that is unchanged since the host's last one. Without that reuse, 60,000 entries in replies of 32 KiB took 9.1 s instead of 0.65 s, which a directory that keeps changing still pays.
- **Tests:** `TestListingContinuesAtAnotherGatewayWithoutItsLastEntry`, `TestListingFailsIfItCannotContinue`.
