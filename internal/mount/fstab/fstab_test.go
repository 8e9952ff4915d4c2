package fstab

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConvertArguments(t *testing.T) {
	for input, expected := range map[string]string{
		"duplexfs /mnt -o rw,_netdev,x-systemd.automount": "",
		"a:1,b:2:/claims/west /mnt -n -o ro,tls-dir=/tls": "--gateways=a:1,b:2 --subdirectory=claims/west --read-only " +
			"--tls-dir=/tls",
		"[::1]:7400:/ /mnt -o timeout=5s -o noexec": "--gateways=[::1]:7400 --timeout=5s --noexec",
	} {
		converted, err := ConvertArguments(strings.Fields(input))
		require.NoError(t, err)
		require.Equal(t,
			strings.Fields("mount --log-file="+defaultLogPath+" "+expected+" --notify-parent -- /mnt"), converted)
	}
	_, err := ConvertArguments([]string{"/mnt"})
	require.ErrorContains(t, err, "usage")
}
