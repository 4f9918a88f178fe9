// Package backup reads and writes backup files: a magic number, and then all
// replicated state as one checkpoint stream. docs/formats.md describes the format.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	magic = "RCSTBKUP"
	// format is the version of a Description. The blocks and the records have their own versions.
	format = 1
)

// Description identifies the snapshot in a backup.
type Description struct {
	Format   int      `json:"format"`
	Token    kv.Token `json:"token"`
	RootHash string   `json:"root_hash"`
	KeyCount uint64   `json:"key_count"`
	// DataBytes is the total size of the keys and values.
	DataBytes uint64 `json:"data_bytes"`
	// Generation is that of the token's store, which a restore exceeds. Release 0.8.0 and earlier omit and ignore it.
	Generation uint64 `json:"generation,omitempty"`
}

func describeState(state *statemachine.State, generation uint64) Description {
	return Description{
		Format: format, Token: kv.Token{Store: state.Store, Version: state.Version}, Generation: generation,
		RootHash: fmt.Sprintf("%x", state.Tree.Root()), KeyCount: state.Tree.KeyCount(), DataBytes: state.Tree.DataBytes(),
	}
}

// NewWriter writes the header of a backup of state, whose store has generation. The caller adds the records of state.Export, and calls Finish.
func NewWriter(output io.Writer, state *statemachine.State, generation uint64) (*storage.StreamWriter, error) {
	description, err := json.Marshal(describeState(state, generation))
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(output, magic); err != nil {
		return nil, err
	}
	return storage.NewStreamWriter(output, storage.CheckpointInfo{Extra: description})
}

// Reader reads one backup. It is not safe for concurrent use.
type Reader struct {
	Description Description

	input  io.Reader
	stream *storage.StreamReader
}

// NewReader reads and checks the header of a backup.
func NewReader(input io.Reader) (*Reader, error) {
	start, err := io.ReadAll(io.LimitReader(input, int64(len(magic))))
	if err != nil {
		return nil, err
	} else if string(start) != magic {
		return nil, fmt.Errorf("not a Rootcast backup: it starts with %q, expected %q", start, magic)
	}
	r := &Reader{input: input}
	r.stream, err = storage.NewStreamReader(input)
	if err != nil {
		return nil, err
	}
	// The format comes first, since another format can have other fields and types.
	err = json.Unmarshal(r.stream.Info.Extra, &r.Description)
	if r.Description.Format > format {
		return nil, fmt.Errorf("%w: the backup has format %d, and this program reads up to format %d",
			storage.ErrNewerFormat, r.Description.Format, format)
	} else if err != nil {
		return nil, fmt.Errorf("%w: backup description: %w", storage.ErrCorrupt, err)
	}
	return r, nil
}

// VisitRecords calls visit with each record whose block has a valid checksum. A record is valid only
// during its call. The result is nil only if the backup is complete, and the input ends with it.
func (r *Reader) VisitRecords(visit func(record []byte) error) error {
	for {
		record, err := r.stream.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	trailingBytes, err := io.Copy(io.Discard, r.input)
	if err == nil && trailingBytes > 0 {
		err = fmt.Errorf("%w: %d bytes follow the end of the backup", storage.ErrCorrupt, trailingBytes)
	}
	return err
}

// VerifyChecksums reads the remaining blocks, without the memory that Verify needs.
func (r *Reader) VerifyChecksums() error { return r.VisitRecords(func([]byte) error { return nil }) }

// Verify rebuilds the store in memory, as a restore does, and compares it with the Description.
func (r *Reader) Verify() error {
	importer := statemachine.NewImporter()
	if err := r.VisitRecords(importer.Add); err != nil {
		return err
	}
	machine, err := importer.Finish()
	if err != nil {
		return err
	}
	if actual := describeState(machine.State(), r.Description.Generation); actual != r.Description {
		return fmt.Errorf("%w: the records hold %+v, and the header describes %+v", storage.ErrCorrupt, actual, r.Description)
	}
	return nil
}
