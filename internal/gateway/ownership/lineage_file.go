package ownership

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// The file has the token of a lineage after a seal, which is valid for one data directory until the next boot. A copy
// of the directory or of its machine thus has no token. Neither has a machine after a crash, so the file needs no sync.

const lineageFileName = "lineage"

func makeSeal(dataDirectory string) (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	var stat unix.Stat_t
	err = unix.Stat(dataDirectory, &stat)
	return fmt.Sprintf("%s %d %d ", strings.TrimSpace(string(bootID)), stat.Dev, stat.Ino), err
}

// readLineageFile returns "" unless the file is valid.
func readLineageFile(dataDirectory string) string {
	seal, sealErr := makeSeal(dataDirectory)
	content, err := os.ReadFile(filepath.Join(dataDirectory, lineageFileName))
	token, hasSeal := strings.CutPrefix(string(content), seal)
	if sealErr != nil || err != nil || !hasSeal {
		return ""
	}
	return token
}

func writeLineageFile(dataDirectory, token string) error {
	seal, err := makeSeal(dataDirectory)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dataDirectory, lineageFileName), []byte(seal+token), 0o600)
}
