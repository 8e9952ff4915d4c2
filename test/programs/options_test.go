package programs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestOptions(t *testing.T) {
	runScenarios(t, map[string]func(scenario){
		"permissions":  checkPermissionsBetweenUsers,
		"root-squash":  checkRootSquash,
		"read-only":    checkReadOnlySubdirectory,
		"mount-helper": checkMountHelper,
		"shared-opens": checkSharedOpensSetting,
	})
}

// addMount returns the mount point of a new host that mounts the scenario's directory.
func (s scenario) addMount(restrictions pki.Identity, arguments ...string) string {
	host, err := s.cluster.AddRestrictedHost(s.Context(), restrictions, append(arguments, "--subdirectory", s.name)...)
	require.NoError(s, err)
	return host.MountPath
}

func checkPermissionsBetweenUsers(s scenario) {
	s.requireRoot()
	s.runScript(`
		cd $H0; chmod 1777 .; run_as 1001 sh -c 'echo secret > f; chmod 600 f; mkdir -m 700 private'
		cd $H1; [ "$(stat -c %u:%g f)" = 1001:1001 ]
		expect_failure denied run_as 1002 cat f
		expect_failure denied run_as 1002 ls private
		expect_failure 'not permitted' run_as 1002 rm -f f
		chgrp 5000 $H0/f; chmod 4660 $H0/f; run_as 1002 sh -c 'echo more >> f'; [ "$(stat -c %a $H2/f)" = 660 ]
		chgrp 5000 $H0/private; chmod 2770 $H0/private; run_as 1002 mkdir private/d
		[ "$(stat -c %g:%a $H2/private/d)" = 5000:2755 ]`)
}

func checkRootSquash(s scenario) {
	s.requireRoot()
	s.runScript(`
		cd $H0; echo x > secret; chmod 600 secret; mkdir -m 1777 public; echo x > public/other
		mkdir -m 700 private; echo x > private/f
		cd $SQUASHED
		expect_failure denied cat secret
		expect_failure denied cat private/f
		expect_failure denied mkdir d
		expect_failure 'not permitted' chmod 644 secret
		expect_failure 'not permitted' rm public/other
		echo x > public/f; [ "$(stat -c %u:%g $H1/public/f)" = 65534:65534 ]
		expect_failure 'not permitted' chown 1001 public/f`, "SQUASHED="+s.addMount(pki.Identity{RootSquash: true}))
}

func checkReadOnlySubdirectory(s scenario) {
	s.writeFile(s.getPath(0, "f"), "content")
	for _, mount := range []string{
		s.addMount(pki.Identity{}, "--read-only"), s.addMount(pki.Identity{ReadOnly: true, Prefix: s.name + "/"}),
	} {
		require.Equal(s, "content", s.readFile(filepath.Join(mount, "f")))
		require.ErrorIs(s, os.Remove(filepath.Join(mount, "f")), unix.EROFS)
	}
}

func checkMountHelper(s scenario) {
	s.runScript(`
		echo content > $H0/f; mkdir mnt; ln -s $BINARY mount.duplexfs; options=ro,_netdev,tls-dir=$TLS,log-file=$PWD/log
		expect_failure 'no such file' ./mount.duplexfs $GATEWAY:/absent mnt -o $options
		expect_failure 'unknown flag' ./mount.duplexfs $GATEWAY mnt -o $options,misspelled
		./mount.duplexfs $GATEWAY:/mount-helper mnt -o $options; trap 'umount -l mnt || fusermount3 -uz mnt' EXIT
		[ "$(cat mnt/f)" = content ]; expect_failure Read-only rm mnt/f; grep -q mounted log`,
		"BINARY="+devclustertest.BuildBinary(s), "TLS="+s.cluster.Hosts[0].TLSDirectory,
		"GATEWAY="+s.cluster.Gateways[0].Address)
}

func checkSharedOpensSetting(s scenario) {
	s.runScript(`
		mkdir mnt; ln -s $BINARY mount.duplexfs; printf 'mount:\r\n  shared-opens: true\r\n' > settings.yaml
		trap 'umount -l mnt || true' EXIT
		for case in shared-opens:new config=$PWD/settings.yaml:new defaults:old; do
			./mount.duplexfs $GATEWAY:/shared-opens mnt -o tls-dir=$TLS,log-file=$PWD/log,${case%:*}
			printf old > mnt/f
			python3 -c 'import os; os.write(os.open("mnt/f", os.O_RDWR), b"new"); print(open("mnt/f").read())' > seen
			umount -l mnt || fusermount3 -uz mnt
			[ "$(cat seen)" = ${case##*:} ]
		done`,
		"BINARY="+devclustertest.BuildBinary(s), "TLS="+s.cluster.Hosts[0].TLSDirectory,
		"GATEWAY="+s.cluster.Gateways[0].Address)
}
