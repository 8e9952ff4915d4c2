# The bucket client

## Problem

At peak load the gateways send about 15,000 HEAD requests a second, and the write protocol needs things that the AWS SDK
hides: one attempt per write, a signature that expires, and knowing whether a request was sent at all.

## CPU per request

`go test -run '^$' -bench . -cpu 1 -count 3 ./internal/gateway/bucket`, on a shared 32-core VM. The request figures include a
minimal server in the same process, which was 37% of the profile of this client's HEAD.

| | AWS SDK, `encoding/xml` | This client |
|---|---|---|
| HEAD | 135 to 152 µs, 453 allocations | 33 to 34 µs, 42 allocations |
| PUT of 4 KiB | 167 to 180 µs, 502 allocations | 30 to 38 µs, 52 allocations |
| Decoding a page of 1,000 versions | 13.6 to 18.8 ms | 1.7 to 1.8 ms |

The client signs into the connection's buffer and does all I/O in the calling goroutine. A property test compares its
signatures with the SDK's. System calls are now 54% of the benchmark. Under `bench claims --load 0.15`, all bucket
requests together were 8% of a gateway's CPU, so we stopped there: replacing `http.ReadResponse` could save 2% at most.

`encoding/xml` would have held one core to about 70,000 listed keys a second, so listings have their own scanner.

The SQS consumer adds a poller after each full batch and drops one after a partial batch. In that run it got 9.4 events per request.
Its receivers were later separated from its handlers (`sync-batching.md`).

## The connection pool alone

`BenchmarkConnections` sends the same signed requests through the pool and through `http.Transport`, without TLS. The transport gets a URL
and headers that were built once, which favors it. These are µs of CPU per request, the server's included: the median and range of three
alternating runs on a quiet 32-core VM, with 8 concurrent requests per processor.

| | `http.Transport` | Pool |
|---|---|---|
| HEAD, 1 processor | 40.6 (39.7 to 44.2) | 28.7 (28.6 to 28.9) |
| HEAD, 4 processors | 48.9 (44.9 to 57.1) | 37.3 (35.6 to 38.8) |
| PUT of 4 KiB, 1 processor | 43.3 (42.8 to 44.4) | 30.7 (29.8 to 32.4) |
| PUT of 4 KiB, 4 processors | 56.4 (52.0 to 61.7) | 39.1 (36.1 to 40.9) |
| Allocations, HEAD and PUT | 66 and 72 | 40 and 39 |

The pool saves 24 to 31% of a request. That is only about 0.2 cores at 15,000 requests a second. It stays for that gain and because the write
protocol uses it: a request is signed after its connection is chosen, by the clock of that connection's server, and a failure says whether
the request was sent. The price is 280 lines, with their own proxy tunnel.

## Bounding the life of a write

Signing at send time is not enough: a leader that is paused between its intent and its request would wake and sign a
fresh one. The expiry is therefore counted from a clock reading taken before the intent was proposed. A multipart upload
confirms its intent again before it completes.

Signatures use the store's `Date` header plus the boot clock. The first version had one estimate per endpoint, and took
a 403 on HEAD, which has no body, as a denial: under clock skew programs got `EACCES`. The estimate is now kept per
connection, and a 403 with a skewed `Date` is retried.

## What other stores did

| Store | Observation | Response |
|---|---|---|
| MinIO | Ignores conditions on copy and delete | Probed; equivalents |
| MinIO | `If-Match` passes on a deleted key | Probed; HEAD before the write |
| MinIO | Closes the connection after a 412 without saying so, which gave the next write an unknown outcome | No reuse after a refused upload |
| Both | Keep listing a prefix after its last key is deleted | Probed; each prefix is checked |
| SeaweedFS | Answers HEAD for `d` and `d/` when only `d/x` exists, so mounts showed files that did not exist | Probed; checked by a listing |
| SeaweedFS | `start-after=d` skips `d/`, so new directories were never found | Start just before, and filter |
| SeaweedFS | `If-None-Match` fails for a marker where it has a directory of its own | Unconditional PUT of that marker |
| SeaweedFS | A copy with `REPLACE` keeps the metadata that it omits | Stale items are cleared, not omitted |
| SeaweedFS | A delete marker does not hide a directory marker | None: only a permanent delete removes it, which the gateway never sends |

The probe's first version started over after any error, and took a 409 for a missing capability. Each test is now retried by itself.

## Read against the API reference

The source was the reference text in the AWS SDK for Go. A copy falls back to `STANDARD` unless the request names the
storage class, so a rename reads the source's headers first. A ranged part copy needs a source above 5 MB, which the part
planner respects. Object Lock needs a checksum on every upload. SQS may return fewer messages than it has, or no list.
The tag count on HEAD depends on a permission, so it is probed.

## Policies, credentials and limits of Amazon S3

| Behaviour | Choice | Rejected |
|---|---|---|
| HEAD is refused for one object, or for expired credentials, and has no body | List the key's versions, which names or repairs a general cause, then ask once more. A second refusal belongs to the object. | Taking every 400 or 403 for an unreadable object would drop attributes whenever a token expires. |
| User metadata leaves no room for the export id | An extension directive of `Cache-Control` | Dropping the user's items loses data. Tags are limited to 10, and HEAD does not return them. |
| A policy requires the `Authorization` header | The probe falls back to it. The signature then lasts 15 minutes, which the repair of late writes covers. | Using it always would make late writes more frequent. |
| A listing takes minutes | The first attempt has 4 s, and the others 15 minutes. | One long attempt would make each dead connection cost minutes. |
| Proxies | A `CONNECT` tunnel in the pool's dialer | |

## A deleted base version

An export that needs a permanently deleted version can never succeed. Copying each base to the gateways at the first write would prevent the loss, but makes
a 4 KiB edit as expensive as the file. So the remaining bytes become a conflict copy. They never keep the name, because zeros in place of the lost bytes would pass for a document.
