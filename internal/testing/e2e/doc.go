// Package e2e is the fixture of the end-to-end tests in test/: real processes, real mounts and the AWS SDK.
// A package that uses it has:
//
//	func TestMain(m *testing.M) { e2e.Main(m) }
//
// A test begins with UseSharedCluster, or with StartPrivateCluster if it breaks or counts something. A helper that
// only one package needs belongs in that package.
//
// With TEST_S3_ENDPOINT, TEST_S3_BUCKET, TEST_S3_ACCESS_KEY and TEST_S3_SECRET_KEY set, and optionally
// TEST_S3_REGION and TEST_S3_QUEUE_URL, the tests use that versioned bucket instead of the simulated
// store. Those that inject faults are then skipped.
package e2e
