package checksum

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func computeDigest(algorithm *Algorithm, message string) []byte {
	hash := algorithm.NewHash()
	hash.Write([]byte(message))
	return hash.Sum(nil)
}

func TestCombineGivesStandardCheckValues(t *testing.T) {
	const message = "123456789"
	for name, expected := range map[string]string{
		"CRC32": "cbf43926", "CRC32C": "e3069283", "CRC64NVME": "ae8b14860a799888",
	} {
		algorithm := FindAlgorithm(name)
		for split := range len(message) + 1 {
			combined := algorithm.Combine(computeDigest(algorithm, message[:split]), computeDigest(algorithm, message[split:]),
				int64(len(message)-split))
			require.Equal(t, expected, hex.EncodeToString(combined), "%s, split at %d", name, split)
		}
	}
}
