package control

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// The environment variables from which a store node reads its root credentials.
const (
	AccessKeyVariable = "DUPLEXFS_STORE_ACCESS_KEY"
	SecretKeyVariable = "DUPLEXFS_STORE_SECRET_KEY"
)

// Credentials is a Signature V4 key pair. Only the root credentials may use the admin API.
type Credentials struct{ AccessKey, SecretKey string }

// GenerateCredentials returns random root credentials.
func GenerateCredentials() Credentials {
	return Credentials{AccessKey: "DXFS" + rand.Text()[:16], SecretKey: rand.Text()}
}

// Derive returns the credentials of the client called name, which may contain letters, digits and
// hyphens. A store with the root credentials c accepts them without registration. Rules and
// statistics distinguish clients by access key.
func (c Credentials) Derive(name string) Credentials {
	mac := hmac.New(sha256.New, []byte(c.SecretKey))
	mac.Write([]byte(name))
	return Credentials{AccessKey: c.AccessKey + "-" + name, SecretKey: hex.EncodeToString(mac.Sum(nil)[:20])}
}

// FindSecretKey returns the secret key of accessKey, if that is c's access key or derived from it.
func (c Credentials) FindSecretKey(accessKey string) (string, bool) {
	if accessKey == c.AccessKey {
		return c.SecretKey, true
	}
	if name, isDerived := strings.CutPrefix(accessKey, c.AccessKey+"-"); isDerived {
		return c.Derive(name).SecretKey, true
	}
	return "", false
}
