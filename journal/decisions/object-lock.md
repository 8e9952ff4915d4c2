# Carrying legal hold and retention

## Problem

A rename, `chmod` or `touch` is exported as a new version, and a lock belongs to one version. The current object lost its legal hold and retention, as a test on MinIO showed.

## Decision

An export whose bytes are those of an object repeats that version's lock in the headers of its write, so the new version is never unprotected. Setting the lock by a second
request was rejected, because a crash between the two loses it. An edit gets the bucket's default: the lock protects the old bytes, which stay.

A HEAD omits the lock without an error if the caller may not read it. Options for noticing that:

| Option | Result |
|---|---|
| Test the permissions at start only | Misses a permission that is revoked later, or denied under one prefix. |
| Repeat that test periodically | A test object stays for good under a default retention, and the answer for an absent key need not depend on the permission. First attempt, dropped. |
| Ask for each setting that the HEAD lacked | Exact. It costs up to two GETs for each rename, only on a bucket with Object Lock. Chosen, beside the test at start. |

On MinIO, with the shipped policy less one permission, the gateway refused to start in each case but `s3:PutObjectLegalHold`. MinIO sets the hold of a PUT without that permission, so none is lost.

A gateway that may not ask whether the bucket has Object Lock does not start, since it could not keep the promise.
