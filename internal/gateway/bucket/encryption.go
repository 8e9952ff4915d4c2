package bucket

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	encryptionHeader = "x-amz-server-side-encryption"
	kmsKeyHeader     = encryptionHeader + "-aws-kms-key-id"
	kmsMethodPrefix  = "aws:kms"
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
	r.headers = slices.DeleteFunc(r.headers, func(header field) bool { return strings.HasPrefix(header.name, encryptionHeader) })
	r.addHeader(encryptionHeader, encryption.Method)
	if encryption.KMSKeyID != "" {
		r.addHeader(kmsKeyHeader, encryption.KMSKeyID)
	}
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

// CanCopyParts reports whether UploadPartCopy from source gives the right bytes in an upload with metadata.
func (c *Client) CanCopyParts(ctx context.Context, source *model.ObjectRef, metadata *Metadata) (bool, error) {
	if capabilities, _ := c.GetCapabilities(); capabilities.CopiesEncryptedParts {
		return true, nil
	}
	if metadata.IsEncrypted() || c.config.Encryption.Method != "" {
		return false, nil
	}
	object, err := c.Head(ctx, source.Key, source.Version)
	if status.Is(err, status.NotFound) {
		return false, nil // the read reports the loss
	}
	return err == nil && object.Refusal == nil && !object.Metadata.IsEncrypted(), err
}

// copiesEncryptedParts is also true of a store that refuses the encryption that the test asks for.
func (p *prober) copiesEncryptedParts(ctx context.Context) (bool, error) {
	metadata := &Metadata{Headers: map[string]string{encryptionHeader: "AES256"}}
	source, err := p.replaceObject(ctx, metadata)
	if isRefused(err) || status.Is(err, status.Unsupported) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	_, expected, err := p.client.Get(ctx, p.key, source.Version)
	if err != nil {
		return false, err
	}
	upload, err := p.client.CreateUpload(ctx, p.key, metadata)
	if err != nil {
		return false, err
	}
	var written model.ObjectRef
	part, err := upload.CopyPart(ctx, 1, &source, 0, source.Size)
	if err == nil {
		written, err = upload.Complete(ctx, []Part{part}, Condition{ETag: source.ETag})
	}
	if err != nil {
		_ = upload.Abort(ctx) // the bucket's lifecycle rule removes what is left
		return false, err
	}
	_, actual, err := p.client.Get(ctx, p.key, written.Version)
	return err == nil && bytes.Equal(expected, actual), nil // a corrupt version can fail every read
}
