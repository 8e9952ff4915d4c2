package control

// Policy holds the conditions that a bucket policy on Amazon S3 commonly sets. A request that
// breaks one gets 403 AccessDenied.
type Policy struct {
	// RequireKMS denies a new object unless the request asks for SSE-KMS.
	RequireKMS bool `json:"require_kms,omitempty"`
	// RequireConditionalWrites denies a PUT, copy or completion without If-Match or If-None-Match.
	RequireConditionalWrites bool `json:"require_conditional_writes,omitempty"`
	// RequireHeaderAuthentication denies a request that is signed in its query.
	RequireHeaderAuthentication bool `json:"require_header_authentication,omitempty"`
}
