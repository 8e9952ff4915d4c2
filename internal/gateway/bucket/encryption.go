package bucket

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	encryptionHeader = "x-amz-server-side-encryption"
	kmsKeyHeader     = encryptionHeader + "-aws-kms-key-id"
	kmsMethodPrefix  = "aws:kms"
	storeKeyMethod   = "AES256"
)

// Encryption is the server-side encryption that writes request. The zero value leaves it to the bucket.
type Encryption struct{ Method, KMSKeyID string }

func (e Encryption) validate() error {
	if !slices.Contains([]string{"", "AES256", "aws:kms", "aws:kms:dsse"}, e.Method) {
		return fmt.Errorf("--sse is %q, expected AES256, aws:kms or aws:kms:dsse", e.Method)
	}
	if e.KMSKeyID != "" && !strings.HasPrefix(e.Method, kmsMethodPrefix) {
		return fmt.Errorf("--sse-kms-key-id needs --sse aws:kms or aws:kms:dsse, but --sse is %q", e.Method)
	}
	return nil
}

// addEncryption follows addMetadata. A version that inherits a KMS key keeps it.
func (r *request) addEncryption(encryption Encryption) {
	isKMS := func(header field) bool {
		return header.name == encryptionHeader && strings.HasPrefix(header.value, kmsMethodPrefix)
	}
	if encryption.Method == "" || slices.ContainsFunc(r.headers, isKMS) {
		return
	}
	r.headers = slices.DeleteFunc(r.headers, func(header field) bool {
		return strings.HasPrefix(header.name, encryptionHeader)
	})
	r.addHeader(encryptionHeader, encryption.Method)
	if encryption.KMSKeyID != "" {
		r.addHeader(kmsKeyHeader, encryption.KMSKeyID)
	}
}

// RemoveRefusedEncryption selects the bucket's default in place of an inherited SSE-S3 setting, and reports whether it
// did. It does so only if writeErr is a refusal, and two writes that cannot take effect show that the bucket's policy
// denies just that header, as when the bucket has changed to SSE-KMS.
func (c *Client) RemoveRefusedEncryption(ctx context.Context, metadata *Metadata, writeErr error) bool {
	if !status.Is(writeErr, status.PermissionDenied) || metadata.Headers[encryptionHeader] != storeKeyMethod {
		return false
	}
	condition := Condition{ETag: mismatchedETag}
	explicit := &Metadata{Headers: map[string]string{encryptionHeader: storeKeyMethod}}
	_, explicitErr := c.Put(ctx, transferProbeKey, explicit, condition)
	if !status.Is(explicitErr, status.PermissionDenied) {
		return false
	}
	_, defaultErr := c.Put(ctx, transferProbeKey, nil, condition)
	if !status.Is(defaultErr, status.Stale) {
		return false
	}
	delete(metadata.Headers, encryptionHeader)
	return true
}

// IsEncrypted reports whether the version has server-side encryption.
func (m *Metadata) IsEncrypted() bool { return m.Headers[encryptionHeader] != "" }

// rankEncryption orders no encryption, a key of the store, the default KMS key, and any other KMS key.
func (c *Client) rankEncryption(metadata *Metadata) int {
	switch defaultKey := c.defaultKMSKey.Load(); {
	case !metadata.IsEncrypted():
		return 0
	case !strings.HasPrefix(metadata.Headers[encryptionHeader], kmsMethodPrefix):
		return 1
	case defaultKey != nil && *defaultKey == metadata.Headers[kmsKeyHeader]:
		return 2
	}
	return 3
}

// ShareEncryption gives the versions of a file and of the name that it replaces the more specific of
// their encryption settings. Of two equally specific ones, the file keeps its own.
func (c *Client) ShareEncryption(own, replaced *Metadata) {
	source, target := own, replaced
	if c.rankEncryption(replaced) > c.rankEncryption(own) {
		source, target = replaced, own
	}
	headers := map[string]string{}
	maps.Copy(headers, target.Headers)
	maps.DeleteFunc(headers, func(name, _ string) bool { return strings.HasPrefix(name, encryptionHeader) })
	for name, value := range source.Headers {
		if strings.HasPrefix(name, encryptionHeader) {
			headers[name] = value
		}
	}
	target.Headers = headers
}
