package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Verifier finds damage in the files of a store's current checkpoint, which later checkpoints may keep without limit.
// The store offers no damaged file to a later checkpoint. One goroutine owns a Verifier, which holds no file open between calls.
type Verifier struct {
	Store *Store
	// current is the file that is being read, or was read last. stream is nil between files.
	current checkpointFile
	stream  *StreamReader
	input   offsetReader
}

// offsetReader continues at its offset in whichever handle of a file it has.
type offsetReader struct {
	file   vfs.File
	offset int64
	// unread is the part of pages that starts at offset.
	pages, unread []byte
}

// Read implements io.Reader.
func (r *offsetReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.pages == nil {
			r.pages = allocatePages(syncStepBytes)
		}
		skippedBytes := int(r.offset % pageBytes)
		count, err := readDirectly(r.file, r.pages, r.offset-int64(skippedBytes))
		if count <= skippedBytes {
			return 0, err
		}
		r.unread = r.pages[skippedBytes:count]
	}
	count := copy(buffer, r.unread)
	r.offset, r.unread = r.offset+int64(count), r.unread[count:]
	return count, nil
}

// VerifySizes returns the errors of the files that are newly missing, or have another size.
func (v *Verifier) VerifySizes() (err error) {
	for _, expected := range v.Store.listIntactFiles() {
		file, openErr := v.Store.directory.openExpected(expected.getFileName(), expected.Bytes)
		if openErr == nil {
			_ = file.Close() // It has written nothing.
		}
		err = errors.Join(err, v.Store.recordDamage(expected, openErr))
	}
	return err
}

// VerifyContent reads about maxBytes of one file, and takes the files in turn. It returns how much it has read, and any new damage.
func (v *Verifier) VerifyContent(maxBytes int64) (readBytes int64, err error) {
	files := v.Store.listIntactFiles()
	if len(files) == 0 {
		return 0, nil
	}
	if v.stream == nil || !slices.Contains(files, v.current) {
		// The difference wraps, so the lowest number follows the highest.
		next := slices.MinFunc(files, func(a, b checkpointFile) int {
			return cmp.Compare(a.Number-v.current.Number-1, b.Number-v.current.Number-1)
		})
		v.current, v.stream, v.input.offset = next, nil, 0
	}
	startOffset := v.input.offset
	if err = v.readUpTo(startOffset + maxBytes); err != nil {
		v.stream = nil
	}
	return v.input.offset - startOffset, v.Store.recordDamage(v.current, err)
}

func (v *Verifier) readUpTo(endOffset int64) error {
	file, err := v.Store.directory.openExpected(v.current.getFileName(), v.current.Bytes)
	if err != nil {
		return err
	}
	defer file.Close()
	// Without direct I/O, a cached page would hide damage on the disk, and would cause memory pressure.
	defer evictPages(file)
	if v.input.file, v.input.unread = file, nil; v.stream == nil {
		evictPages(file)
		v.stream, err = NewStreamReader(&v.input)
	}
	for err == nil && (v.input.offset < endOffset || len(v.stream.records) > 0) {
		_, err = v.stream.Next()
	}
	if errors.Is(err, io.EOF) {
		err, v.stream = v.current.checkChecksum(v.stream), nil
	} else if err != nil {
		err = fmt.Errorf("file %q: %w", v.current.getFileName(), err)
	}
	return err
}

// recordDamage returns cause if that shows damage to a file of the current checkpoint, and otherwise nil.
func (s *Store) recordDamage(file checkpointFile, cause error) error {
	if cause == nil || errors.Is(cause, unix.EMFILE) || errors.Is(cause, unix.ENFILE) || errors.Is(cause, unix.ENOMEM) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.checkpoint.Files, file) {
		return nil
	}
	s.damagedFiles = append(s.damagedFiles, file)
	return cause
}

// HasDamagedFile reports whether a Verifier has found that the current checkpoint cannot be loaded.
func (s *Store) HasDamagedFile() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damagedFiles = slices.DeleteFunc(s.damagedFiles, func(file checkpointFile) bool { return !slices.Contains(s.checkpoint.Files, file) })
	return len(s.damagedFiles) > 0
}

// listIntactFiles returns the files of the current checkpoint that have no known damage. The caller must not modify the result.
func (s *Store) listIntactFiles() []checkpointFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.damagedFiles) == 0 {
		return s.checkpoint.Files
	}
	return slices.DeleteFunc(slices.Clone(s.checkpoint.Files), func(file checkpointFile) bool { return slices.Contains(s.damagedFiles, file) })
}
