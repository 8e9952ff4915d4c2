package programs

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
)

const createTree = `
mkdir -p tree/a/b tree/empty
for index in $(seq 20); do head -c $((index * index * 997)) /dev/urandom > tree/a/f$index; done
: > tree/a/b/zero; ln -s ../f1 tree/a/b/link; chmod 750 tree/a/f2 tree/a/b; touch -d 2001-02-03 tree/a/f3
describe_tree() { (cd "$1"; find . -type f -printf '%p %m %s %Ts\n' -o -printf '%p %m %l\n' | sort); }
compare_trees() { diff -r "$1" "$2"; diff <(describe_tree "$1") <(describe_tree "$2"); }
`

var scriptByName = map[string]string{
	"cp":  createTree + `cp -a tree $H0/; compare_trees tree $H1/tree; rm -r $H2/tree; [ ! -e $H0/tree ]`,
	"tar": createTree + `tar -cf $H0/t.tar tree; tar -C $H1 -xpf $H1/t.tar; compare_trees tree $H2/tree`,
	"rsync": createTree +
		`rsync -a tree $H0/; echo x >> tree/a/f20; rm tree/a/f4; rsync -a --delete --inplace tree $H1/; ` +
		`compare_trees tree $H2/tree`,
	"git": createTree + `
		git config --global user.name test; git config --global user.email test@example.com
		git -C tree init -q; git -C tree add .; git -C tree commit -qm first
		git clone -q "file://$PWD/tree" $H0/clone
		echo change > $H1/clone/a/f1; git -C $H1/clone commit -qam second; git -C $H1/clone gc -q
		git -C $H2/clone fsck --strict; [ -z "$(git -C $H2/clone status --porcelain)" ]
		[ "$(git -C $H0/clone show HEAD:a/f1)" = change ]; [ -z "$(find $H0 -name '*.conflict-*')" ]`,
	"sed": `echo draft > $H0/f; sed -i s/draft/final/ $H1/f; [ "$(cat $H0/f)" = final ]; [ "$(ls -A $H2)" = f ]`,
	"execute": `cp "$(command -v bash)" $H0/bash; [ "$($H1/bash -c '$H1/bash -c true; readlink /proc/$$/exe; ` +
		`true')" = $H1/bash ]`,
	"tail": `
		echo first > $H0/log; tail -s 0.05 -f $H1/log > seen 2>&1 & trap "kill $!" EXIT
		wait_until grep -q first seen; echo second >> $H0/log; echo third >> $H2/log; wait_until cmp -s seen $H0/log`,
	"reopened-stdout": `
		{ /bin/echo a; /bin/echo b >> /dev/stdout; } > $H0/f
		[ "$(cat $H1/f)" = $'a\nb' ]; [ "$(ls $H1)" = f ]`,
	"bare-truncation": `echo old > $H0/f; : > $H0/f; [ ! -s $H0/f ]; wait_until test ! -s $H1/f`,
	"stamp":           `touch -d 2001-02-03 $H0/old $H0/stamp; : > $H1/stamp; [ $H2/stamp -nt $H2/old ]`,
	"flock-counter": `
		echo 0 > $H0/count
		for host in $H0 $H0 $H1 $H2; do
			for _ in $(seq 10); do (flock 9; echo $(($(cat $host/count) + 1)) > $host/count) 9> $host/lock; done &
		done
		wait; [ "$(cat $H1/count)" = 40 ]; [ "$(ls $H1)" = $'count\nlock' ]`,
	"working-directory": `
		mkdir -p $H0/old/inner; cd $H1/old/inner; chmod 700 $H0/old; [ "$(stat -c %a ..)" = 700 ]; /bin/pwd -P
		mv $H0/old $H0/new; [ ! -e $H1/old ]; echo x > f; [ -s $H2/new/inner/f ]`,
	"sparse": `
		truncate -s 64M $H0/f; echo end >> $H0/f; [ "$(tail -c 6 $H1/f | tr '\0' 0)" = 00end ]; rm $H0/f
		echo abcdef > $H0/g; fallocate -p -o 1 -l 2 $H0/g; fallocate -l 9 $H0/g; [ "$(tr '\0\n' 0n < $H1/g)" = a00defn00 ]`,
	"refusals": `
		echo x > $H0/f
		expect_failure 'not permitted' mknod $H0/device c 1 3
		expect_failure 'too long' touch $H0/$(printf 'x%.0s' $(seq 256))
		expect_failure 'too large' truncate -s 6T $H0/f
		expect_failure 'Invalid' mkdir $H0/$'\xff'`,
}

func TestPrograms(t *testing.T) {
	scenarios := map[string]func(scenario){}
	for name, script := range scriptByName {
		scenarios[name] = func(s scenario) { s.runScript(script) }
	}
	runScenarios(t, scenarios)
}

func TestPosixSuiteOfGoFuse(t *testing.T) {
	scenarios := map[string]func(scenario){}
	for name, run := range posixtest.All {
		scenarios[name] = func(s scenario) { run(s.T, s.directories[0]) }
	}
	// docs/compatibility.md explains the first. FdLeak counts the descriptors of this process,
	// which also controls the cluster, and OpenSymlinkRace is slow.
	for _, name := range []string{"FcntlFlockLocksFile", "FdLeak", "OpenSymlinkRace"} {
		delete(scenarios, name)
	}
	runScenarios(t, scenarios)
}
