package operations

import (
	"cmp"
	"debug/elf"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/platform/release"
)

var shouldTestPackages = flag.Bool("packages", false, "build and test the release's packages, which takes minutes on a small machine")

// runShell runs script with sh in directory, with arguments as $1, $2, ..., and returns its output.
func runShell(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	return testcluster.RunCommand(t, 0, append([]string{"env", "--chdir", directory, "sh", "-ec", script, "sh"}, arguments...)...)
}

func findRepository(t *testing.T) string {
	repository, err := filepath.Abs("../..")
	requireNoError(t, err)
	return repository
}

func TestClientWorksInAnotherModule(t *testing.T) {
	t.Parallel()
	module := t.TempDir()
	requireNoError(t, os.CopyFS(module, os.DirFS("testdata/consumer")))
	dependencies := runShell(t, module, `
		{ go mod init consumer && go mod edit -replace "holloway.example/rootcast=$1" -require holloway.example/rootcast@v0.0.0 &&
		  cp "$1/go.sum" . && go build -mod=mod -buildvcs=false .; } 2>build.log || { cat build.log; exit 1; }
		go version -m consumer | awk '$1 == "dep" { print $2 }'`, findRepository(t))
	for module := range strings.FieldsSeq(dependencies) {
		if module != "holloway.example/rootcast" && !strings.HasPrefix(module, "golang.org/x/") {
			t.Errorf("the client links module %q into its users' programs, expected only golang.org/x", module)
		}
	}
	cluster := testcluster.Start(t, devcluster.Options{MemberCount: 1, BrokerCount: 2, AnnounceDelay: "200ms"})
	requireContains(t, runShell(t, module, `./consumer "$@"`, cluster.Brokers[0].Endpoint, cluster.Brokers[1].Endpoint),
		"handoff: node7:5000", "condition: true true false", "barrier: 1 false <nil>",
		"snapshot: [job/1/1/address] 10", "watch: job/1/1/address", "status: 1 true")
}

func TestPackagesRunAJob(t *testing.T) {
	if !*shouldTestPackages {
		t.Skip("needs -packages")
	}
	t.Parallel()
	output := t.TempDir()
	build := exec.CommandContext(testcluster.NewContext(t, 20*time.Minute), filepath.Join(findRepository(t), "packaging/build.sh"), output)
	if log, err := build.CombinedOutput(); err != nil {
		t.Fatalf("packaging/build.sh: %v\n%s", err, log)
	}
	runShell(t, output, `sha256sum --check SHA256SUMS; test "$(wc -l <SHA256SUMS)" = 4`)
	for architecture, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		root := t.TempDir()
		// The archive and the package must hold the same files.
		version := runShell(t, root, `
			dpkg-deb --raw-extract "$1"/rootcast_*_"$2".deb .; md5sum --check --quiet DEBIAN/md5sums; sh -n DEBIAN/postinst
			tar -xf "$1"/rootcast-*-linux-"$2".tar.gz; diff -r rootcast-*-linux-"$2" usr
			cd usr; ls lib/systemd/system/rootcast-member.service lib/systemd/system/rootcast-broker.service lib/sysusers.d/rootcast.conf \
				lib/tmpfiles.d/rootcast.conf share/rootcast/alerts.yml share/doc/rootcast/docs/operations.md >/dev/null
			test -x share/rootcast/slurm/prolog
			bash -n share/bash-completion/completions/rootcast; grep -q __start_rootcast share/bash-completion/completions/rootcast
			for module in go $(go version -m bin/rootcast | awk '$1 == "dep" { print $2 }'); do
				cat share/doc/rootcast/third-party/"$module"/[LC]* | grep -qi 'copyright\|licen[cs]e'
			done
			dpkg-deb --field "$1"/rootcast_*_"$2".deb Version`, output, architecture)
		binary := filepath.Join(root, "usr/bin/rootcast")
		requireStaticExecutable(t, binary, machine)
		requireLinkTargets(t, filepath.Join(root, "usr/share/doc/rootcast"))
		if architecture == runtime.GOARCH {
			requireContains(t, version, runShell(t, findRepository(t), "git rev-parse HEAD")[:7])
			requireInstallationRunsJob(t, binary, filepath.Join(root, "usr/share/doc/rootcast/examples"), version+" ")
			runShell(t, filepath.Join(root, "usr/src/rootcast"), `make -s -C clients/c install PREFIX="$1"
				test -f cmd/rootcast-pmix/Makefile; grep -qF "ROOTCAST_VERSION \"${2%%+*}\"" clients/python/librootcast/rootcast.h`, t.TempDir(), version)
		}
	}
}

func TestBuildFromGitURLRunsAJob(t *testing.T) {
	if !*shouldTestPackages {
		t.Skip("needs -packages")
	}
	t.Parallel()
	directory := t.TempDir()
	runShell(t, directory, `git clone --quiet "file://$1" source; GOBIN="$PWD/bin" go -C source install -trimpath ./cmd/rootcast
		mv source/examples .; rm -rf source`, findRepository(t))
	requireInstallationRunsJob(t, filepath.Join(directory, "bin/rootcast"), filepath.Join(directory, "examples"), release.FormatVersion())
}

func TestDocumentationLinksResolve(t *testing.T) {
	t.Parallel()
	requireLinkTargets(t, findRepository(t))
	packaged := t.TempDir()
	runShell(t, findRepository(t), `cp -R README.md CHANGELOG.md docs examples "$1"; packaging/replace-source-links.sh "$1"`, packaged)
	requireLinkTargets(t, packaged)
}

// requireLinkTargets checks that the file and the heading of each relative link in the pages of directory exist.
func requireLinkTargets(t *testing.T, directory string) {
	t.Helper()
	for link := range strings.Lines(runShell(t, directory, `grep -oP '\]\(\K[^):]+(?=\))' *.md docs/*.md examples/*.md`)) {
		page, target, _ := strings.Cut(strings.TrimSpace(link), ":")
		file, anchor, hasAnchor := strings.Cut(target, "#")
		path := filepath.Join(directory, filepath.Dir(page), cmp.Or(file, filepath.Base(page)))
		if _, err := os.Stat(path); err != nil {
			t.Errorf("page %s links to %s: %v", page, target, err)
		} else if hasAnchor && !slices.Contains(listAnchors(t, path), anchor) {
			t.Errorf("page %s links to %s, but %s has no such heading", page, target, path)
		}
	}
}

var (
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// listAnchors returns the anchors that GitHub derives from the headings of the Markdown file at path.
func listAnchors(t *testing.T, path string) (anchors []string) {
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	for _, match := range headingPattern.FindAllStringSubmatch(strings.ToLower(string(text)), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(match[1], ""), " ", "-"))
	}
	return anchors
}

func requireStaticExecutable(t *testing.T, path string, machine elf.Machine) {
	executable, err := elf.Open(path)
	requireNoError(t, err)
	defer executable.Close()
	if executable.Machine != machine || executable.Section(".interp") != nil {
		t.Errorf("%q is for %s, with interpreter section %v; expected a static executable for %s", path, executable.Machine, executable.Section(".interp"), machine)
	}
}

// requireInstallationRunsJob runs binary's own `dev`, and the example job on it with binary as the client.
func requireInstallationRunsJob(t *testing.T, binary, examplesDirectory, version string) {
	requireContains(t, testcluster.RunCommand(t, 0, binary, "version"), "rootcast version "+version)
	d, _ := startDevCommand(t, binary, "--brokers", "2", "--announce-delay", "200ms")
	output := runShell(t, d.Directory, `PATH="$1:$PATH" "$2/shell/job.sh" 42 "$3" "$4"`,
		filepath.Dir(binary), examplesDirectory, d.Brokers[0].Endpoint, d.Brokers[1].Endpoint)
	requireContains(t, output, "attempt 2: rank 0 connects to node1:5002", "succeeded in attempt 2")
}
