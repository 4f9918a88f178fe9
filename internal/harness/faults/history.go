package faults

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"holloway.example/rootcast/internal/harness/checker"
)

// historyFormat is the version of history files, which are compressed JSON.
const historyFormat = 1

type historyFile struct {
	Format int
	checker.History
}

// WriteHistory creates or replaces the history file at path.
func WriteHistory(path string, history checker.History) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(historyFile{historyFormat, history}), compressor.Close(), file.Close())
}

// ReadHistories merges the history files at paths.
func ReadHistories(paths []string) (checker.History, error) {
	var merged checker.History
	for _, path := range paths {
		history, err := readHistory(path)
		if err != nil {
			return checker.History{}, fmt.Errorf("history file %q: %w", path, err)
		}
		merged.Merge(history)
	}
	return merged, nil
}

func readHistory(path string) (checker.History, error) {
	file, err := os.Open(path)
	if err != nil {
		return checker.History{}, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return checker.History{}, err
	}
	var decoded historyFile
	if err = json.NewDecoder(decompressor).Decode(&decoded); err == nil && decoded.Format != historyFormat {
		err = fmt.Errorf("format is %d, expected %d", decoded.Format, historyFormat)
	}
	return decoded.History, err
}

// SummarizeReport returns one line that shows how much a history exercised.
func SummarizeReport(report *checker.Report) string {
	var successCount, failureCount int
	for _, count := range report.SuccessCounts {
		successCount += count
	}
	for _, count := range report.FailureCounts {
		failureCount += count
	}
	return fmt.Sprintf("%d calls succeeded (%d commits, %d barrier calls, %d GET pipelines, %d locks), %d failed, %d outcomes unknown (%d applied)",
		successCount, report.SuccessCounts[checker.KindCommit], report.SuccessCounts[checker.KindBarrier], report.SuccessCounts[checker.KindPlainRead],
		report.SuccessCounts[checker.KindLock], failureCount, report.UnknownCount, report.UnknownAppliedCount)
}
