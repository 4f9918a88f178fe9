//go:build mutation

package statemachine

import (
	"testing"

	"holloway.example/rootcast/internal/platform/mutation"
)

func TestSkipDeduplicationAppliesRetryTwice(t *testing.T) {
	defer mutation.Set(mutation.SkipDeduplication)()
	d := newDriver(Limits{})
	body := d.buildBody(buildAdd("counter", 1))
	d.commitBody(body)
	requireEqual(t, "sums of the retry", d.commitBody(body).Results, []int64{2})
}
