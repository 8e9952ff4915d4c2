// Package test holds the end-to-end tests: real processes, real mounts and the AWS SDK.
//
// With TEST_S3_ENDPOINT, TEST_S3_BUCKET, TEST_S3_ACCESS_KEY and TEST_S3_SECRET_KEY set, and optionally
// TEST_S3_REGION and TEST_S3_QUEUE_URL, the tests use that versioned bucket instead of the simulated
// store. Those that inject faults are then skipped.
package test
