# Join tokens and the authority's key

## Token

A token that carries a certificate and key needs no server, but is too long to paste and is a long-lived credential in a
terminal's history. The token is instead 63 characters: a secret and a fingerprint of the authority. The joining machine makes its own key.

It is redeemed on the ordinary port. A separate TLS server name selects a handshake without a client certificate, so every
other handshake still requires one. Such a connection can call one method, with 4 KiB, for 10 s.

## Where the key lives

| Option | For | Against |
|---|---|---|
| Only with the operator (`certificate issue`) | A stolen gateway cannot issue certificates | 400 hosts to renew by hand each year |
| Only on the first gateway | | That machine can never be lost |
| **In the system shard** (default) | Renewal is automatic, and any gateway can be replaced | A stolen gateway disk has the key |

A gateway already holds the bucket credentials, so the default adds little exposure while it is a member. To end the exposure afterwards, the
authority can be rotated. Rotation reuses renewal: holders ask every 15 s whether their files are current, and each phase waits for all
of them. A certificate that the cluster first sees during a rotation is not renewed, so the old key cannot be traded for the new one then.

## Renewal keeps the private key

One file changes, so a crash cannot leave a key and a certificate that do not match. The key also identifies the holder: revoking any
serial revokes all of that key's certificates, and a renewal is recorded in the log before it is released, so it cannot outrun a revocation.
