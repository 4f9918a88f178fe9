package config_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/node/config"
)

func TestSetStoreGenerationKeepsOtherText(t *testing.T) {
	const rest = "# comment\nformat = 1\nstore_id = \"0000000000000001\"\n[[members]]\nname = \"kv1\"\naddress = \"kv1:1\"\n"
	crlf := strings.NewReplacer("\n", "\r\n").Replace
	for original, expected := range map[string]string{
		rest:                  "store_generation = 7\n" + rest,
		"\ufeff" + crlf(rest): crlf("store_generation = 7\n" + rest),
		" store_generation=1_000 # restored\n" + rest: "store_generation = 7 # restored\n" + rest,
		"# store_generation = 3\n" + rest:             "store_generation = 7\n# store_generation = 3\n" + rest,
	} {
		path, link := filepath.Join(t.TempDir(), "cluster.toml"), filepath.Join(t.TempDir(), "link")
		requireNoError(t, os.WriteFile(path, []byte(original), 0o640))
		requireNoError(t, os.Symlink(path, link))
		requireNoError(t, config.SetStoreGeneration(link, 7))
		if actual, err := os.ReadFile(path); string(actual) != expected {
			t.Errorf("the file is %q with error %v, expected %q", actual, err, expected)
		}
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o640 {
			t.Errorf("the file has %v with error %v, expected mode 0640", info, err)
		}
	}
}

func TestMachineIsOmittedUntilItsCertificateIsDenied(t *testing.T) {
	path, file := filepath.Join(t.TempDir(), "cluster.toml"), newFile(3, 64)
	directory, expected := config.CredentialsDirectory(path), slices.Clone(file.Members[1:])
	_, err := config.Initialize(path, file, config.IssueOptions{})
	requireNoError(t, err)
	file.Members[1].Address, file.Members[2].Name = "elsewhere:1", "successor"
	requireNoError(t, file.Save(path))
	requireOmitted := func(renewedName string, expected []config.Member) {
		t.Helper()
		cluster, err := config.Load(path)
		requireNoError(t, err)
		_, err = cluster.IssueCredentials(directory, config.IssueOptions{Names: []string{renewedName}, ShouldRenew: true})
		requireNoError(t, err)
		if omitted := cluster.ListOmittedMembers(directory); !slices.Equal(omitted, expected) {
			t.Errorf("the omitted members are %v, expected %v", omitted, expected)
		}
	}
	requireOmitted(expected[0].Name, expected)
	requireNoError(t, config.DenyCertificates(path, directory, []string{expected[0].Name, expected[1].Name}))
	requireOmitted(expected[0].Name, nil)
}
