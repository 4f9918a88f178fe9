package storage

import "fmt"

// OpenReader reads the records of a finished checkpoint that the store has not accepted. Close it before Abort.
func (w *CheckpointWriter) OpenReader() *CheckpointReader {
	return &CheckpointReader{Info: w.info, directory: &w.store.directory, unread: w.result.Files}
}

// CheckFreeSpace returns an error if the file system is known to have less than byteCount free.
func (s *Store) CheckFreeSpace(byteCount uint64) error {
	if usage, err := s.directory.fs.GetDiskUsage(s.directory.path); err == nil && usage.AvailBytes < byteCount {
		return fmt.Errorf("directory %q has %d bytes free, and needs %d", s.directory.path, usage.AvailBytes, byteCount)
	}
	return nil
}
