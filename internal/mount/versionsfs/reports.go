package versionsfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// A user cannot read the host's key, so the tools ask the mount, which knows the user. The report about a name is an
// unlisted attribute of its history, and that about a directory one of its directory of histories.

// reportPrefix precedes KIND.LIMIT in the name of the attribute.
const reportPrefix = "system.duplexfs_report."

func (fs *fileSystem) getReport(header *fuse.InHeader, name string, target []byte) (uint32, fuse.Status) {
	parameters, isReport := strings.CutPrefix(name, reportPrefix)
	kind, limitText, _ := strings.Cut(parameters, ".")
	limit, err := strconv.Atoi(limitText)
	if !isReport || err != nil {
		return 0, fuse.ENOATTR
	}
	subject := fs.makeHistory(new(fs.getKey(header.NodeId)), header)
	report, err := fs.config.Gateway.GetReport(&protocol.ReportRequest{Subject: subject, Kind: kind, Limit: limit})
	if err != nil {
		return 0, fs.config.ConvertError(err)
	}
	if copy(target, report.Data) < len(report.Data) {
		return uint32(len(report.Data)), fuse.ERANGE
	}
	return uint32(len(report.Data)), fuse.OK
}

// ReadReport returns the result of a protocol.ReportRequest about path, which is in a mount and need not exist.
func ReadReport(path, kind string, limit int) ([]byte, error) {
	directory, name := filepath.Split(path)
	info, err := os.Stat(path)
	if err == nil && info.IsDir() {
		directory, name = path+"/", ""
	}
	value := make([]byte, protocol.MaxReportBytes)
	attribute := fmt.Sprintf("%s%s.%d", reportPrefix, kind, limit)
	length, err := unix.Getxattr(directory+protocol.VersionsDirectoryName+"/"+name, attribute, value)
	if err != nil {
		return nil, fmt.Errorf("ask the mount for the %s of %q: %w", kind, path, err)
	}
	return value[:length], nil
}
