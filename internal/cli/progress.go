package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
)

const redrawInterval = 200 * time.Millisecond

// progressLine counts transferred keys, and shows the totals on one line of a terminal. It belongs to one goroutine.
type progressLine struct {
	terminal            io.Writer // nil if nothing is shown
	verb                string
	keyCount, byteCount int
	startTime, showTime time.Time
}

// startProgress returns a progressLine that writes to output only if that is a terminal.
func startProgress(output io.Writer, verb string) *progressLine {
	progress := &progressLine{verb: verb, startTime: time.Now()}
	if isTerminal(output) {
		progress.terminal = output
	}
	return progress
}

func (p *progressLine) addKeys(keyCount, byteCount int) {
	p.keyCount += keyCount
	p.byteCount += byteCount
	if p.terminal != nil && time.Since(p.showTime) >= redrawInterval {
		p.showTotals("")
	}
}

// finish shows the final totals and ends the line.
func (p *progressLine) finish() {
	if p.terminal != nil {
		p.showTotals("\n")
	}
}

func (p *progressLine) showTotals(suffix string) {
	const eraseToEndOfLine = "\x1b[K"
	p.showTime = time.Now()
	fmt.Fprintf(p.terminal, "\r%s %s keys (%s) in %.1f s"+eraseToEndOfLine+"%s", p.verb, humanize.Comma(int64(p.keyCount)),
		humanize.IBytes(uint64(p.byteCount)), p.showTime.Sub(p.startTime).Seconds(), suffix)
}
