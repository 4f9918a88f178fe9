package member

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBackupOfDataDirectoryReportsDamagedLastFrame(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	m, value := c.members[0], []byte("the value of the last commit")
	m.put("key", value)
	m.cutPower()
	readWarnings := func() string {
		var output strings.Builder
		_, err := ReadDataDirectory(m.disk, "/data", slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelWarn})))
		c.requireNoError(err)
		return output.String()
	}
	if warnings := readWarnings(); warnings != "" {
		t.Errorf("an intact directory gave the warnings %q", warnings)
	}
	names, err := m.disk.List("/data")
	c.requireNoError(err)
	for _, name := range names {
		file, err := m.disk.OpenReadWrite("/data/"+name, vfs.WriteCategoryUnspecified)
		c.requireNoError(err)
		content, err := io.ReadAll(file)
		if offset := bytes.Index(content, value); err == nil && offset >= 0 {
			_, err = file.WriteAt([]byte{0}, int64(offset))
		}
		c.requireNoError(err)
		c.requireNoError(file.Close())
	}
	if warnings := readWarnings(); !strings.Contains(warnings, "torn or damaged") {
		t.Errorf("the warnings are %q, expected one about the last write", warnings)
	}
}

func TestBackupOfDataDirectoryReportsLogEnd(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	m := c.members[0]
	m.put("key", nil)
	last := m.replica.disk.Durable.Last
	m.cutPower()
	var output strings.Builder
	_, err := ReadDataDirectory(m.disk, "/data", slog.New(slog.NewTextHandler(&output, nil)))
	if expected := fmt.Sprintf("term=%d index=%d", last.Term, last.Index); err != nil || !strings.Contains(output.String(), expected) {
		t.Errorf("the error is %v and the output %q, expected %q", err, output.String(), expected)
	}
}
