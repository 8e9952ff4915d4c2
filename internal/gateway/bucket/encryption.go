package bucket

import (
	"fmt"
	"slices"
	"strings"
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
