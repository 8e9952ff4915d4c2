package s3api

import (
	"strings"

	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

func (x *exchange) isConditionalWrite() bool {
	return x.isWrite() && (x.getHeader("If-Match") != "" || x.getHeader("If-None-Match") != "")
}

// checkPolicy enforces control.Policy. Like Amazon S3, it does not name the condition that failed.
func (x *exchange) checkPolicy() error {
	policy, name := x.Injector.GetFaults().Policy, x.operation.name
	isSingleWrite := name == "PutObject" || name == "CopyObject"
	if policy.RequireKMS && (isSingleWrite || name == "CreateMultipartUpload") &&
		!strings.HasPrefix(x.getHeader(encryptionHeader), "aws:kms") ||
		policy.RequireConditionalWrites && (isSingleWrite || name == "CompleteMultipartUpload") && !x.isConditionalWrite() ||
		policy.RequireHeaderAuthentication && x.getHeader("Authorization") == "" {
		return s3error.AccessDenied.Errorf("The bucket policy denies %s.", name)
	}
	return nil
}
