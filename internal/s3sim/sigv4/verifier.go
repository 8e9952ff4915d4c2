// Package sigv4 owns the server side of AWS Signature Version 4: signed headers, presigned URLs,
// payload hashes and aws-chunked bodies.
package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/mail"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	algorithm       = "AWS4-HMAC-SHA256"
	timeFormat      = "20060102T150405Z"
	unsignedPayload = "UNSIGNED-PAYLOAD"

	maxClockSkew    = 15 * time.Minute
	maxExpiry       = 7 * 24 * time.Hour
	maxCachedScopes = 10_000
)

// Verifier authenticates requests. It is safe for concurrent use.
type Verifier struct {
	region        string
	findSecretKey func(accessKey string) (string, bool)
	scopes        *otter.Cache[string, *scope]
}

// scope is a validated credential: ACCESS_KEY/DATE/REGION/SERVICE/aws4_request.
type scope struct {
	accessKey, date, service string
	// name is the credential without the access key.
	name string
	// signers holds a *signer for the scope's signing key.
	signers sync.Pool
}

// signer keeps the keyed state of an HMAC and a buffer between requests.
type signer struct {
	mac    hash.Hash
	buffer []byte
}

// Signature describes an authenticated request.
type Signature struct {
	AccessKey string

	scope         *scope
	credential    string
	timestamp     string
	signedHeaders string
	payloadHash   string
	value         string
	isPresigned   bool
	expiry        time.Duration
}

// NewVerifier returns a Verifier that accepts signatures for region.
func NewVerifier(region string, findSecretKey func(accessKey string) (string, bool)) *Verifier {
	return &Verifier{region, findSecretKey, otter.Must(&otter.Options[string, *scope]{MaximumSize: maxCachedScopes})}
}

// Verify authenticates request for service at the time now. bodyHash is the hexadecimal SHA-256 of
// a body that the caller has read. If it is empty, the caller reads the body through OpenBody.
func (v *Verifier) Verify(
	request *http1.Request, query http1.Fields, service, bodyHash string, now time.Time,
) (signature Signature, err error) {
	signature, err = parseSignature(request, query)
	if err != nil {
		return Signature{}, err
	}
	if signature.payloadHash = cmp.Or(bodyHash, signature.payloadHash); signature.payloadHash == "" {
		return Signature{}, s3error.InvalidRequest.Errorf(
			"Missing required header for this request: x-amz-content-sha256.")
	}
	signature.scope, err = v.getScope(signature.credential)
	if err == nil {
		err = signature.checkTime(now)
	}
	if err == nil {
		err = signature.checkRequest(request, query, service)
	}
	if err != nil {
		return Signature{}, err
	}
	signature.AccessKey = signature.scope.accessKey
	return signature, nil
}

func (s *Signature) checkRequest(request *http1.Request, query http1.Fields, service string) error {
	if s.scope.service != service || s.timestamp[:8] != s.scope.date {
		return s3error.AuthorizationHeaderMalformed.Errorf("The scope is %q, expected date %s and service %s.",
			s.scope.name, s.timestamp[:8], service)
	}
	signer := s.scope.signers.Get().(*signer)
	defer s.scope.signers.Put(signer)
	canonical, err := s.appendCanonicalRequest(signer.buffer[:0], request, query)
	if err != nil {
		return err
	}
	digest := sha256.Sum256(canonical)
	if !s.matches(s.value, algorithm, "", digest[:]) {
		return s3error.SignatureDoesNotMatch.Errorf(
			"The request signature does not match. The canonical request is %q.", string(canonical))
	}
	return nil
}

func parseSignature(request *http1.Request, query http1.Fields) (Signature, error) {
	authorization := request.Header.Get("Authorization")
	if authorization == "" {
		return parsePresignedURL(request, query)
	}
	fields, isSupported := strings.CutPrefix(authorization, algorithm+" ")
	if !isSupported {
		return Signature{}, s3error.InvalidRequest.Errorf(
			"The authorization mechanism is not supported. Use %s.", algorithm)
	}
	signature := Signature{
		timestamp: request.Header.Get("X-Amz-Date"), payloadHash: request.Header.Get("X-Amz-Content-Sha256"),
	}
	if signature.timestamp == "" {
		if date, err := mail.ParseDate(request.Header.Get("Date")); err == nil {
			signature.timestamp = date.UTC().Format(timeFormat)
		}
	}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			signature.credential = value
		case "SignedHeaders":
			signature.signedHeaders = value
		case "Signature":
			signature.value = value
		}
	}
	if signature.credential == "" || signature.signedHeaders == "" || signature.value == "" {
		return Signature{}, s3error.AuthorizationHeaderMalformed.Errorf(
			"The Authorization header needs Credential, SignedHeaders and Signature.")
	}
	return signature, nil
}

func parsePresignedURL(request *http1.Request, query http1.Fields) (Signature, error) {
	if !query.Has("X-Amz-Algorithm") {
		return Signature{}, s3error.AccessDenied.Errorf("The request has no %s signature.", algorithm)
	}
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	expiry := time.Duration(seconds) * time.Second
	if err != nil || expiry > maxExpiry || query.Get("X-Amz-Algorithm") != algorithm {
		return Signature{}, s3error.AuthorizationQueryParametersError.Errorf(
			"Expected X-Amz-Algorithm=%s and an X-Amz-Expires of at most %.0f.", algorithm, maxExpiry.Seconds())
	}
	return Signature{
		credential:    query.Get("X-Amz-Credential"),
		timestamp:     query.Get("X-Amz-Date"),
		signedHeaders: query.Get("X-Amz-SignedHeaders"),
		payloadHash:   cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), unsignedPayload),
		value:         query.Get("X-Amz-Signature"),
		isPresigned:   true,
		expiry:        expiry,
	}, nil
}

func (v *Verifier) getScope(credential string) (*scope, error) {
	if cached, isCached := v.scopes.GetIfPresent(credential); isCached {
		return cached, nil
	}
	credential = strings.Clone(credential) // The cache must not retain the request.
	parts := strings.Split(credential, "/")
	if len(parts) != 5 || parts[4] != "aws4_request" {
		return nil, s3error.AuthorizationHeaderMalformed.Errorf(
			"The credential is %q, expected ACCESS_KEY/DATE/REGION/SERVICE/aws4_request.", credential)
	}
	if parts[2] != v.region {
		return nil, s3error.AuthorizationHeaderMalformed.Errorf("The region '%s' is wrong; expecting '%s'.",
			parts[2], v.region)
	}
	secretKey, exists := v.findSecretKey(parts[0])
	if !exists {
		return nil, s3error.InvalidAccessKeyID.Errorf("The access key %q does not exist.", parts[0])
	}
	signingKey := []byte("AWS4" + secretKey)
	for _, part := range parts[1:] {
		signingKey = computeHMAC(signingKey, []byte(part))
	}
	parsed := &scope{accessKey: parts[0], date: parts[1], service: parts[3], name: credential[len(parts[0])+1:]}
	parsed.signers.New = func() any { return &signer{hmac.New(sha256.New, signingKey), make([]byte, 0, 2048)} }
	v.scopes.Set(credential, parsed)
	return parsed, nil
}

func (s *Signature) checkTime(now time.Time) error {
	signed, err := time.Parse(timeFormat, s.timestamp)
	switch age := now.Sub(signed); {
	case err != nil:
		return s3error.AccessDenied.Errorf("Authentication requires a valid Date or X-Amz-Date.")
	case s.isPresigned && age > s.expiry:
		return s3error.AccessDenied.Errorf("Request has expired")
	case s.isPresigned && age < -maxClockSkew:
		return s3error.AccessDenied.Errorf("Request is not valid yet")
	case !s.isPresigned && age.Abs() > maxClockSkew:
		return s3error.RequestTimeTooSkewed.Errorf("The request time %s differs from the server's by more than %v.",
			s.timestamp, maxClockSkew)
	}
	return nil
}

func (s *Signature) appendCanonicalRequest(buffer []byte, request *http1.Request, query http1.Fields) ([]byte, error) {
	buffer = appendStrings(buffer, request.Method, "\n", escapeText(request.Path, false), "\n")

	parameters := make([][2]string, 0, 16)
	for _, field := range query {
		if field.Name != "X-Amz-Signature" {
			parameters = append(parameters, [2]string{escapeText(field.Name, true), escapeText(field.Value, true)})
		}
	}
	slices.SortFunc(parameters, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	for index, parameter := range parameters {
		buffer = appendStrings(buffer, "&"[:min(index, 1)], parameter[0], "=", parameter[1])
	}

	buffer, err := s.appendCanonicalHeaders(append(buffer, '\n'), request)
	return appendStrings(buffer, "\n", s.signedHeaders, "\n", s.payloadHash), err
}

// escapeText percent-encodes each byte that RFC 3986 does not list as unreserved.
func escapeText(text string, escapesSlash bool) string {
	const digits = "0123456789ABCDEF"
	escaped := make([]byte, 0, 256)
	for _, octet := range []byte(text) {
		isLetter := 'a' <= octet|0x20 && octet|0x20 <= 'z'
		isPlain := isLetter || '-' <= octet && octet <= '9' || octet == '_' || octet == '~'
		if isPlain && (octet != '/' || !escapesSlash) {
			escaped = append(escaped, octet)
		} else {
			escaped = append(escaped, '%', digits[octet>>4], digits[octet&15])
		}
	}
	if len(escaped) == len(text) {
		return text
	}
	return string(escaped)
}

func (s *Signature) appendCanonicalHeaders(buffer []byte, request *http1.Request) ([]byte, error) {
	isSigned := append(make([]bool, 0, 32), make([]bool, len(request.Header))...)
	for name := range strings.SplitSeq(s.signedHeaders, ";") {
		buffer = appendStrings(buffer, name, ":")
		for index, header := range request.Header {
			if len(header.Name) == len(name) && strings.EqualFold(header.Name, name) {
				isSigned[index] = true
				buffer = append(buffer, collapseSpaces(header.Value)...)
				break
			}
		}
		buffer = append(buffer, '\n')
	}
	for index, header := range request.Header {
		if !isSigned[index] && needsSignature(header.Name) {
			return nil, s3error.AccessDenied.Errorf("The header %s is present but not signed.",
				strings.ToLower(header.Name))
		}
	}
	return buffer, nil
}

func needsSignature(header string) bool {
	return header == "Host" || strings.HasPrefix(header, "X-Amz-") && header != "X-Amz-Content-Sha256"
}

// matches reports whether value is the signature of digest. chain precedes the digest in the string
// to sign, and links an aws-chunked frame to the previous one.
func (s *Signature) matches(value, signatureType, chain string, digest []byte) bool {
	signer := s.scope.signers.Get().(*signer)
	defer s.scope.signers.Put(signer)
	toSign := appendStrings(signer.buffer[:0], signatureType, "\n", s.timestamp, "\n", s.scope.name, "\n", chain)
	signer.mac.Reset()
	signer.mac.Write(hex.AppendEncode(toSign, digest))
	expected := hex.AppendEncode(make([]byte, 0, 2*sha256.Size), signer.mac.Sum(signer.buffer[:0]))
	return hmac.Equal(expected, append(signer.buffer[:0], value...))
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

func collapseSpaces(value string) string {
	for strings.Contains(value, "  ") {
		value = strings.ReplaceAll(value, "  ", " ")
	}
	return value
}
