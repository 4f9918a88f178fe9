package server

import "testing"

func TestReusedFilterIsEmptyAndOthersAreKept(t *testing.T) {
	var table filterTable
	kept := table.allocateFilter()
	kept.bank.words[7] |= kept.mask
	for range 200 {
		filter := table.allocateFilter()
		if word := filter.bank.words[7]; word&filter.mask != 0 || word&kept.mask == 0 {
			t.Fatalf("the word is %#x, expected bit %#x and not bit %#x", word, kept.mask, filter.mask)
		}
		filter.bank.words[7] |= filter.mask
		table.releaseFilter(filter)
	}
	if table.releaseFilter(kept); len(table.banks) != 0 {
		t.Errorf("%d banks remain without a filter, expected none", len(table.banks))
	}
}
