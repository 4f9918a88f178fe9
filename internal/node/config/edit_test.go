package config_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"holloway.example/rootcast/internal/node/config"
)

// A write in place would leave half a table on a full disk. It also shows through a second link to the file.
func TestDenialsReplaceTheFileAndLoseNoConcurrentOne(t *testing.T) {
	const brokerCount = 8
	directory := t.TempDir()
	path, link := filepath.Join(directory, "cluster.toml"), filepath.Join(directory, "link")
	original := fmt.Sprintf("format = 1\nstore_id = \"9f3a6c1e02b4d7a8\"\n[[members]]\nname = \"kv1\"\naddress = \"127.0.0.1:1\"\n[[brokers]]\nnames = \"b[1-%d]\"\n", brokerCount)
	requireNoError(t, os.WriteFile(path, []byte(original), 0o644), os.Link(path, link))
	var denials sync.WaitGroup
	errs := make([]error, brokerCount)
	for index := range errs {
		denials.Go(func() { errs[index] = config.DenyCertificates(path, directory, []string{fmt.Sprint("b", index+1)}) })
	}
	denials.Wait()
	cluster, loadErr := config.Load(path)
	linked, readErr := os.ReadFile(link)
	requireNoError(t, errors.Join(errs...), loadErr, readErr)
	if count := len(cluster.ListDenials()); count != brokerCount || string(linked) != original {
		t.Errorf("the file has %d denials, and its earlier version is %q; expected %d, and %q", count, linked, brokerCount, original)
	}
}
