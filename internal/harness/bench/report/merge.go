package report

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/HdrHistogram/hdrhistogram-go"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/ledger"
)

// A result file is a gzipped gob stream: fileFormat, a fileHeader, then batches of spans, of which only the last is empty.
const (
	fileFormat     = "rootcast-bench result 4"
	spansPerRecord = 1 << 16
	// summarySamplePeriod is the inverse of the share of keys that isInSummary selects by their hash.
	summarySamplePeriod = 32
)

type fileHeader struct {
	Report        *Report
	UnknownWrites []keyspace.WriteID
	IsSummary     bool
}

// Notes of a merge that lacks a generator's file, and of one that has a summary file.
const (
	NotCrossCheckedNote = "not cross-checked: a result file is omitted, so reads were not checked against the writes of all generators"
	SampledNote         = "partly cross-checked: versions were compared between generators for all hot keys, and for 1 in 32 of the other shared keys"
)

// isInSummary reports whether a summary file has the spans of key. All generators select the same keys, so Merge has the whole history of each.
func isInSummary(key keyspace.Key) bool {
	return key.Kind() == keyspace.KindHot || key.Kind() != keyspace.KindJob && keyspace.Mix(uint64(key))%summarySamplePeriod == 0
}

type encodedLatency struct {
	Histogram   *hdrhistogram.Snapshot
	FailedCount int64
}

// GobEncode implements gob.GobEncoder.
func (l *Latency) GobEncode() ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(encodedLatency{l.getHistogram().Export(), l.failedCount})
	return buffer.Bytes(), err
}

// GobDecode implements gob.GobDecoder.
func (l *Latency) GobDecode(data []byte) error {
	var decoded encodedLatency
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&decoded); err != nil {
		return err
	}
	// Import trusts its argument, so only counts of the expected length come from the file.
	snapshot := l.getHistogram().Export()
	if decoded.Histogram == nil || len(decoded.Histogram.Counts) != len(snapshot.Counts) {
		return fmt.Errorf("histogram does not have %d buckets", len(snapshot.Counts))
	}
	snapshot.Counts = decoded.Histogram.Counts
	l.microseconds, l.failedCount = hdrhistogram.Import(snapshot), decoded.FailedCount
	return nil
}

// Write writes the content of a result file: a generator's report, and the spans that Merge checks.
// A summary has only the spans that isInSummary selects, and the violations of the keys that no other generator writes.
func Write(output io.Writer, report *Report, spans *ledger.Ledger, isSummary bool) error {
	if isSummary {
		report = new(*report)
		report.Violations.Examples = slices.Clone(report.Violations.Examples)
		report.verifySelectedSpans(spans, func(key keyspace.Key) bool { return key.Kind() == keyspace.KindJob })
	}
	writer := gzip.NewWriter(output)
	encoder := gob.NewEncoder(writer)
	err := errors.Join(encoder.Encode(fileFormat), encoder.Encode(fileHeader{report, spans.UnknownWrites(), isSummary}))
	if err != nil {
		return err
	}
	batch := make([]ledger.Span, 0, spansPerRecord)
	for span := range spans.Spans() {
		if isSummary && !isInSummary(span.Key) {
			continue
		}
		batch = append(batch, span)
		if len(batch) == spansPerRecord {
			if err := encoder.Encode(batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	if len(batch) > 0 {
		err = encoder.Encode(batch)
	}
	return errors.Join(err, encoder.Encode(batch[:0]), writer.Close())
}

// merger accumulates the result files of one run.
type merger struct {
	report *Report
	spans  *ledger.Ledger
	// paths maps a generator's index to its file.
	paths      map[int]string
	hasSummary bool
}

// Merge combines the result files of all generators of one run, and checks each
// generator's reads against the writes of all of them. The generators with omittedIndexes need no file, and prevent that check.
func Merge(paths []string, omittedIndexes ...int) (*Report, error) {
	if len(paths) == 0 {
		return nil, errors.New("no result file to merge")
	}
	m := merger{paths: map[int]string{}}
	for _, path := range paths {
		if err := m.addFile(path); err != nil {
			return nil, fmt.Errorf("result file %q: %w", path, err)
		}
	}
	hasOmission := false
	for index := range m.report.Parameters.GeneratorCount {
		if m.paths[index] != "" {
			continue
		}
		if !slices.Contains(omittedIndexes, index) {
			return nil, fmt.Errorf("the result file of generator %d of %d is missing", index, m.report.Parameters.GeneratorCount)
		}
		hasOmission = true
		m.report.Notes = append(m.report.Notes, fmt.Sprintf("generator %d is omitted", index))
	}
	switch {
	case hasOmission:
		m.report.Notes = append(m.report.Notes, NotCrossCheckedNote)
	case m.hasSummary:
		m.report.Notes = append(m.report.Notes, SampledNote)
		m.report.verifySelectedSpans(m.spans, isInSummary)
	default:
		m.report.VerifySpans(m.spans)
	}
	return m.report, nil
}

// VerifySpans records a violation for each span that no write accounts for.
// The ledger must hold the writes of all generators.
func (r *Report) VerifySpans(spans *ledger.Ledger) {
	r.verifySelectedSpans(spans, func(keyspace.Key) bool { return true })
}

func (r *Report) verifySelectedSpans(spans *ledger.Ledger, isSelected func(keyspace.Key) bool) {
	for span := range spans.Spans() {
		if !isSelected(span.Key) {
			continue
		}
		if err := spans.Verify(span); err != nil {
			r.Violations.Record(err)
		}
	}
}

func (m *merger) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("format is not %q: %w", fileFormat, err)
	}
	decoder := gob.NewDecoder(content)
	var format string
	if err := decoder.Decode(&format); err != nil || format != fileFormat {
		return fmt.Errorf("format is %.64q, expected %q", format, fileFormat)
	}
	header := fileHeader{Report: &Report{Timelines: map[int]Timeline{}}}
	if err := decoder.Decode(&header); err != nil {
		return fmt.Errorf("reading the report: %w", err)
	}
	if err := m.addReport(header.Report, path); err != nil {
		return err
	}
	m.hasSummary = m.hasSummary || header.IsSummary
	for _, write := range header.UnknownWrites {
		m.spans.AddUnknownWrite(write)
	}
	var cursor ledger.Cursor
	for {
		var batch []ledger.Span
		err := decoder.Decode(&batch)
		if err == nil && len(batch) == 0 {
			// The end of the stream has the checksum.
			_, err = io.ReadAll(content)
		}
		if err != nil {
			return fmt.Errorf("reading spans: %w", err)
		}
		if len(batch) == 0 {
			return nil
		}
		for _, span := range batch {
			if err := m.spans.AddAt(&cursor, span); err != nil {
				m.report.Violations.Record(err)
			}
		}
	}
}

func (m *merger) addReport(other *Report, path string) error {
	if earlier := m.paths[other.GeneratorIndex]; earlier != "" {
		return fmt.Errorf("generator %d is also in %q", other.GeneratorIndex, earlier)
	}
	m.paths[other.GeneratorIndex] = path
	if m.report == nil {
		m.report, m.spans = other, ledger.New(other.InitialVersion)
		return nil
	}
	r := m.report
	if other.Parameters != r.Parameters || other.InitialVersion != r.InitialVersion ||
		len(other.Phases) != len(r.Phases) || len(other.Exchanges) != len(r.Exchanges) {
		return fmt.Errorf("it belongs to another run: it has %+v from version %d, expected %+v from version %d",
			other.Parameters, other.InitialVersion, r.Parameters, r.InitialVersion)
	}
	r.LoadDuration = max(r.LoadDuration, other.LoadDuration)
	maps.Copy(r.Timelines, other.Timelines)
	r.NodeSamples = append(r.NodeSamples, other.NodeSamples...)
	r.BrokerExchanges = append(r.BrokerExchanges, other.BrokerExchanges...)
	r.Unmeasured.Add(&other.Unmeasured)
	r.Ranks.Add(&other.Ranks)
	r.Violations.Add(other.Violations)
	r.Failures.Add(other.Failures)
	for index, phase := range r.Phases {
		// The phases ran concurrently. Only generator 0 collects the members' counters.
		concurrent := other.Phases[index]
		longest := max(phase.Duration, concurrent.Duration)
		phase.add(concurrent)
		phase.Duration = longest
	}
	for index, exchange := range other.Exchanges {
		r.Exchanges[index].Extend(exchange)
	}
	return nil
}
