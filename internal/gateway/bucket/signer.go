package bucket

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

const (
	signingAlgorithm = "AWS4-HMAC-SHA256"
	unsignedPayload  = "UNSIGNED-PAYLOAD"
)

// signer serializes requests with Signature Version 4. A test compares it with the SDK's signer,
// which costs several times as much CPU.
type signer struct {
	host, region, service string
	cached                atomic.Pointer[signingContext]
	// avoidsQuery is set for a bucket whose policy requires the Authorization header.
	avoidsQuery atomic.Bool
}

// signingContext holds the values that are equal for all requests of one second.
type signingContext struct {
	unixTime  int64
	timestamp string
	*signingKey
}

// signingKey holds those of one day.
type signingKey struct {
	secretKey string
	scope     string
	// macs holds HMACs with the key, since one costs more to set up than to use.
	macs sync.Pool
}

func (s *signer) getContext(secretKey string, now time.Time) *signingContext {
	cached := s.cached.Load()
	hasSecretKey := cached != nil && cached.secretKey == secretKey
	if hasSecretKey && cached.unixTime == now.Unix() {
		return cached
	}
	context := &signingContext{unixTime: now.Unix(), timestamp: now.UTC().Format("20060102T150405Z")}
	date := context.timestamp[:8]
	if hasSecretKey && strings.HasPrefix(cached.timestamp, date) {
		context.signingKey = cached.signingKey
	} else {
		context.signingKey = s.deriveKey(secretKey, date)
	}
	s.cached.Store(context)
	return context
}

func (s *signer) deriveKey(secretKey, date string) *signingKey {
	scope := []string{date, s.region, s.service, "aws4_request"}
	key := []byte("AWS4" + secretKey)
	for _, part := range scope {
		key = computeHMAC(key, []byte(part))
	}
	newMAC := func() any { return hmac.New(sha256.New, key) }
	return &signingKey{secretKey: secretKey, scope: strings.Join(scope, "/"), macs: sync.Pool{New: newMAC}}
}

func (k *signingKey) sign(data []byte) []byte {
	mac := k.macs.Get().(hash.Hash)
	defer k.macs.Put(mac)
	mac.Reset()
	mac.Write(data)
	return mac.Sum(nil)
}

// appendHead appends the request line and the headers to the empty buffer. A request that creates a
// version is signed in the query, the only form that has a settable expiry.
func (s *signer) appendHead(buffer []byte, request *request, credentials aws.Credentials, now time.Time) []byte {
	context := s.getContext(credentials.SecretAccessKey, now)
	isPresigned := request.operation.createsVersion && !s.avoidsQuery.Load()
	payloadHash := unsignedPayload
	headers := append(append(make([]field, 0, 16), field{"host", s.host}), request.headers...)
	if s.service != "s3" {
		payloadHash = hex.EncodeToString(hashSegments(sha256.New(), request.body))
	} else if !isPresigned {
		headers = append(headers, field{"x-amz-content-sha256", payloadHash})
	}
	if !isPresigned {
		headers = append(headers, field{"x-amz-date", context.timestamp})
		if credentials.SessionToken != "" {
			headers = append(headers, field{"x-amz-security-token", credentials.SessionToken})
		}
	}
	slices.SortFunc(headers, compareFields)
	for _, header := range headers {
		buffer = appendStrings(buffer, ";", header.name)
	}
	signedHeaders := string(buffer[1:])

	query := append(make([]field, 0, 12), request.query...)
	if isPresigned {
		query = append(query,
			field{"X-Amz-Algorithm", signingAlgorithm},
			field{"X-Amz-Credential", credentials.AccessKeyID + "/" + context.scope},
			field{"X-Amz-Date", context.timestamp},
			field{"X-Amz-Expires", strconv.Itoa(int(signatureLifetime / time.Second))},
			field{"X-Amz-SignedHeaders", signedHeaders})
		if credentials.SessionToken != "" {
			query = append(query, field{"X-Amz-Security-Token", credentials.SessionToken})
		}
	}
	slices.SortFunc(query, compareFields)

	method := request.operation.method
	buffer = appendEscaped(appendStrings(buffer[:0], method, "\n"), request.path, true)
	buffer = append(appendQuery(append(buffer, '\n'), query), '\n')
	for _, header := range headers {
		buffer = appendStrings(buffer, header.name, ":", collapseSpaces(header.value, request.collapsesAllSpaces), "\n")
	}
	buffer = appendStrings(buffer, "\n", signedHeaders, "\n", payloadHash)
	canonicalHash := sha256.Sum256(buffer)
	buffer = appendStrings(buffer[:0], signingAlgorithm, "\n", context.timestamp, "\n", context.scope, "\n")
	signature := context.sign(hex.AppendEncode(buffer, canonicalHash[:]))

	buffer = appendEscaped(appendStrings(buffer[:0], method, " "), request.path, true)
	if len(query) > 0 {
		buffer = appendQuery(append(buffer, '?'), query)
	}
	if isPresigned {
		buffer = append(hex.AppendEncode(append(buffer, "&X-Amz-Signature="...), signature), " HTTP/1.1\r\n"...)
	} else {
		buffer = appendStrings(buffer, " HTTP/1.1\r\nAuthorization: ", signingAlgorithm, " Credential=",
			credentials.AccessKeyID,
			"/", context.scope, ", SignedHeaders=", signedHeaders, ", Signature=")
		buffer = append(hex.AppendEncode(buffer, signature), "\r\n"...)
	}
	for _, header := range headers {
		buffer = appendStrings(buffer, header.name, ": ", header.value, "\r\n")
	}
	if method == http.MethodPut || method == http.MethodPost {
		buffer = appendStrings(buffer, "Content-Length: ", strconv.Itoa(request.countBodyBytes()), "\r\n")
	}
	return append(buffer, "User-Agent: duplexfs\r\n\r\n"...)
}

func compareFields(left, right field) int { return strings.Compare(left.name, right.name) }

func computeHMAC(key, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return mac.Sum(nil)
}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

func appendQuery(buffer []byte, query []field) []byte {
	for index, parameter := range query {
		if index > 0 {
			buffer = append(buffer, '&')
		}
		buffer = appendEscaped(appendStrings(buffer, parameter.name, "="), parameter.value, false)
	}
	return buffer
}

// appendEscaped percent-encodes every byte but the unreserved characters of RFC 3986.
func appendEscaped(buffer []byte, text string, keepSlashes bool) []byte {
	const hexDigits = "0123456789ABCDEF"
	for index := range len(text) {
		switch character := text[index]; {
		case 'a' <= character && character <= 'z', 'A' <= character && character <= 'Z', '0' <= character && character <= '9',
			character == '-', character == '_', character == '.', character == '~', character == '/' && keepSlashes:
			buffer = append(buffer, character)
		default:
			buffer = append(buffer, '%', hexDigits[character>>4], hexDigits[character&15])
		}
	}
	return buffer
}

// collapseSpaces returns the canonical form of a header value. Stores differ in whether tabs and Unicode
// spaces count as spaces; collapsesAll says that they do.
func collapseSpaces(value string, collapsesAll bool) string {
	if collapsesAll {
		return strings.Join(strings.Fields(value), " ")
	}
	value = strings.Trim(value, " \t")
	for strings.Contains(value, "  ") {
		value = strings.ReplaceAll(value, "  ", " ")
	}
	return value
}
