// Package sigv4 owns the server side of AWS Signature Version 4: signed headers, presigned URLs,
// payload hashes and aws-chunked bodies.
package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/mail"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/maypok86/otter/v2"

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
	name       string
	signingKey []byte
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
func (v *Verifier) Verify(request *http.Request, query url.Values, service, bodyHash string, now time.Time) (*Signature, error) {
	signature, err := parseSignature(request, query)
	if err != nil {
		return nil, err
	}
	if signature.payloadHash = cmp.Or(bodyHash, signature.payloadHash); signature.payloadHash == "" {
		return nil, s3error.InvalidRequest.Errorf("Missing required header for this request: x-amz-content-sha256.")
	}
	if signature.scope, err = v.getScope(signature.credential); err != nil {
		return nil, err
	}
	if err := signature.checkTime(now); err != nil {
		return nil, err
	}
	if signature.scope.service != service || signature.timestamp[:8] != signature.scope.date {
		return nil, s3error.AuthorizationHeaderMalformed.Errorf("The scope is %q, expected date %s and service %s.",
			signature.scope.name, signature.timestamp[:8], service)
	}
	canonical, err := signature.appendCanonicalRequest(make([]byte, 0, 2048), request, query)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(canonical)
	if !signature.matches(signature.value, algorithm, "", digest[:]) {
		return nil, s3error.SignatureDoesNotMatch.Errorf("The request signature does not match. The canonical request is %q.", string(canonical))
	}
	signature.AccessKey = signature.scope.accessKey
	return signature, nil
}

func parseSignature(request *http.Request, query url.Values) (*Signature, error) {
	authorization := request.Header.Get("Authorization")
	if authorization == "" {
		return parsePresignedURL(request, query)
	}
	fields, isSupported := strings.CutPrefix(authorization, algorithm+" ")
	if !isSupported {
		return nil, s3error.InvalidRequest.Errorf("The authorization mechanism is not supported. Use %s.", algorithm)
	}
	signature := &Signature{timestamp: request.Header.Get("X-Amz-Date"), payloadHash: request.Header.Get("X-Amz-Content-Sha256")}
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
		return nil, s3error.AuthorizationHeaderMalformed.Errorf("The Authorization header needs Credential, SignedHeaders and Signature.")
	}
	return signature, nil
}

func parsePresignedURL(request *http.Request, query url.Values) (*Signature, error) {
	if !query.Has("X-Amz-Algorithm") {
		return nil, s3error.AccessDenied.Errorf("The request has no %s signature.", algorithm)
	}
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	expiry := time.Duration(seconds) * time.Second
	if err != nil || expiry > maxExpiry || query.Get("X-Amz-Algorithm") != algorithm {
		return nil, s3error.AuthorizationQueryParametersError.Errorf("Expected X-Amz-Algorithm=%s and an X-Amz-Expires of at most %.0f.", algorithm, maxExpiry.Seconds())
	}
	return &Signature{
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
	parts := strings.Split(credential, "/")
	if len(parts) != 5 || parts[4] != "aws4_request" {
		return nil, s3error.AuthorizationHeaderMalformed.Errorf("The credential is %q, expected ACCESS_KEY/DATE/REGION/SERVICE/aws4_request.", credential)
	}
	if parts[2] != v.region {
		return nil, s3error.AuthorizationHeaderMalformed.Errorf("The region '%s' is wrong; expecting '%s'.", parts[2], v.region)
	}
	secretKey, exists := v.findSecretKey(parts[0])
	if !exists {
		return nil, s3error.InvalidAccessKeyID.Errorf("The access key %q does not exist.", parts[0])
	}
	signingKey := []byte("AWS4" + secretKey)
	for _, part := range parts[1:] {
		signingKey = computeHMAC(signingKey, []byte(part))
	}
	parsed := &scope{parts[0], parts[1], parts[3], credential[len(parts[0])+1:], signingKey}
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
		return s3error.RequestTimeTooSkewed.Errorf("The request time %s differs from the server's by more than %v.", s.timestamp, maxClockSkew)
	}
	return nil
}

func (s *Signature) appendCanonicalRequest(buffer []byte, request *http.Request, query url.Values) ([]byte, error) {
	buffer = appendStrings(buffer, request.Method, "\n", escapeText(request.URL.Path, false), "\n")

	parameters := make([][2]string, 0, 16)
	for name, values := range query {
		for _, value := range values {
			if name != "X-Amz-Signature" {
				parameters = append(parameters, [2]string{escapeText(name, true), escapeText(value, true)})
			}
		}
	}
	slices.SortFunc(parameters, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	for index, parameter := range parameters {
		buffer = appendStrings(buffer, "&"[:min(index, 1)], parameter[0], "=", parameter[1])
	}

	buffer, err := s.appendCanonicalHeaders(append(buffer, '\n'), request)
	return appendStrings(buffer, "\n", s.signedHeaders, "\n", s.payloadHash), err
}

// escapeText is httpbinding.EscapePath without its allocations for a text that needs no escape.
func escapeText(text string, escapesSlash bool) string {
	for _, octet := range []byte(text) {
		isPlain := 'a' <= octet|0x20 && octet|0x20 <= 'z' || '-' <= octet && octet <= '9' || octet == '_'
		if !isPlain || octet == '/' && escapesSlash {
			return httpbinding.EscapePath(text, escapesSlash)
		}
	}
	return text
}

func (s *Signature) appendCanonicalHeaders(buffer []byte, request *http.Request) ([]byte, error) {
	type header struct {
		name           string
		values         []string
		needsSignature bool
	}
	// net/http moves these two headers out of request.Header.
	headers := append(make([]header, 0, 32), header{"Host", []string{request.Host}, true}, header{"Transfer-Encoding", request.TransferEncoding, false})
	for name, values := range request.Header {
		headers = append(headers, header{name, values, strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-Content-Sha256"})
	}
	for name := range strings.SplitSeq(s.signedHeaders, ";") {
		buffer = appendStrings(buffer, name, ":")
		for index := range headers {
			if candidate := &headers[index]; len(candidate.name) == len(name) && strings.EqualFold(candidate.name, name) {
				candidate.needsSignature = false
				buffer = append(buffer, collapseSpaces(strings.Join(candidate.values, ","))...)
			}
		}
		buffer = append(buffer, '\n')
	}
	for index := range headers {
		if headers[index].needsSignature {
			return nil, s3error.AccessDenied.Errorf("The header %s is present but not signed.", strings.ToLower(headers[index].name))
		}
	}
	return buffer, nil
}

// matches reports whether value is the signature of digest. chain precedes the digest in the string
// to sign, and links an aws-chunked frame to the previous one.
func (s *Signature) matches(value, signatureType, chain string, digest []byte) bool {
	toSign := appendStrings(make([]byte, 0, 192+len(chain)), signatureType, "\n", s.timestamp, "\n", s.scope.name, "\n", chain)
	expected := hex.AppendEncode(make([]byte, 0, 2*sha256.Size), computeHMAC(s.scope.signingKey, hex.AppendEncode(toSign, digest)))
	return hmac.Equal(expected, []byte(value))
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
