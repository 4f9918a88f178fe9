package node

import (
	"context"
	"io"
	"log/slog"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/member/backup"
	"holloway.example/rootcast/internal/model/kv"
)

// BackUpDataDirectory writes a backup of a stopped member's data directory, and returns its token.
func BackUpDataDirectory(directory string, output io.Writer) (kv.Token, error) {
	waitForPredecessor(context.Background(), directory)
	state, err := member.ReadDataDirectory(newDataFS(), directory, slog.Default())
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
