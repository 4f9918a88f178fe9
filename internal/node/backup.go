package node

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/member/backup"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// defaultWitnessFormat takes the store_id of the cluster file, and the member's name.
	defaultWitnessFormat = "/dev/shm/rootcast-%s-%s"
	// unitWitnessDirectory is that of deploy/rootcast-member.service.
	unitWitnessDirectory = "/run/rootcast-member"
)

// BackUpDataDirectory writes a backup of a stopped member's data directory, and returns its token.
// If witnessDirectory is empty, it looks for the member's witness at the default path of any store, and at that of the systemd unit.
func BackUpDataDirectory(directory, witnessDirectory string, output io.Writer) (kv.Token, error) {
	waitForPredecessor(context.Background(), directory)
	state, err := member.ReadDataDirectory(newDataFS(), directory, slog.Default())
	if err == nil {
		err = warnAboutRollback(state, witnessDirectory)
	}
	if err != nil {
		return kv.Token{}, err
	}
	writer, err := backup.NewWriter(output, state.State, state.Generation)
	if err == nil {
		err = state.Export(writer.Add)
	}
	if err == nil {
		err = writer.Finish()
	}
	return kv.Token{Store: state.Store, Version: state.Version}, err
}

// warnAboutRollback only warns, so that a directory that was moved from another machine can be backed up.
func warnAboutRollback(state member.StoredState, witnessDirectory string) error {
	candidates := []string{witnessDirectory}
	if witnessDirectory == "" {
		candidates, _ = filepath.Glob(fmt.Sprintf(defaultWitnessFormat, strings.Repeat("?", len(state.Store.String())), state.MemberName))
		candidates = append(candidates, unitWitnessDirectory)
	}
	var mismatched []string
	for _, candidate := range candidates {
		switch isPresent, isMatching, err := state.CompareWitness(vfs.Default, candidate); {
		case err != nil && witnessDirectory != "":
			return err
		case isMatching:
			return nil
		case isPresent:
			mismatched = append(mismatched, candidate)
		}
	}
	if len(mismatched) > 0 {
		slog.Warn("the data directory does not match the member's witness, "+member.IncompleteBackupAdvice, "witness_directories", mismatched)
	}
	return nil
}
