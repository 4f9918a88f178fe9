package frontend

import (
	"iter"
	"maps"
	"slices"
)

const proposalsPerPage = 32

// proposalTable maps tags to pending proposals. Tags are consecutive and mostly end in order, so pages
// of them are accessed sequentially, where a map of single proposals has a cache miss for each access.
// The zero value is empty.
type proposalTable struct {
	// pages is indexed by tag/proposalsPerPage, and has no empty page.
	pages     map[uint64]*proposalPage
	sparePage *proposalPage
}

type proposalPage struct {
	// presentBits has a bit for each element of proposals. The absent ones are zero.
	presentBits uint32
	proposals   [proposalsPerPage]pendingProposal
}

func getTagBit(tag uint64) uint32 { return 1 << (tag % proposalsPerPage) }

func (t *proposalTable) isEmpty() bool { return len(t.pages) == 0 }

// find returns nil if tag is absent. The result is valid until the next take.
func (t *proposalTable) find(tag uint64) *pendingProposal {
	page := t.pages[tag/proposalsPerPage]
	if page == nil || page.presentBits&getTagBit(tag) == 0 {
		return nil
	}
	return &page.proposals[tag%proposalsPerPage]
}

// add replaces any proposal that has tag.
func (t *proposalTable) add(tag uint64, proposal pendingProposal) {
	page := t.pages[tag/proposalsPerPage]
	if page == nil {
		if page, t.sparePage = t.sparePage, nil; page == nil {
			page = new(proposalPage)
		}
		if t.pages == nil {
			t.pages = map[uint64]*proposalPage{}
		}
		t.pages[tag/proposalsPerPage] = page
	}
	page.presentBits |= getTagBit(tag)
	page.proposals[tag%proposalsPerPage] = proposal
}

func (t *proposalTable) take(tag uint64) (proposal pendingProposal, isKnown bool) {
	page := t.pages[tag/proposalsPerPage]
	if page == nil || page.presentBits&getTagBit(tag) == 0 {
		return proposal, false
	}
	proposal, page.proposals[tag%proposalsPerPage] = page.proposals[tag%proposalsPerPage], proposal
	if page.presentBits &^= getTagBit(tag); page.presentBits == 0 {
		delete(t.pages, tag/proposalsPerPage)
		t.sparePage = page
	}
	return proposal, true
}

// iterateProposals yields the proposals in the order of their tags. The table must not change meanwhile.
func (t *proposalTable) iterateProposals() iter.Seq2[uint64, *pendingProposal] {
	return func(yield func(uint64, *pendingProposal) bool) {
		for _, pageNumber := range slices.Sorted(maps.Keys(t.pages)) {
			for offset := range uint64(proposalsPerPage) {
				tag := pageNumber*proposalsPerPage + offset
				if proposal := t.find(tag); proposal != nil && !yield(tag, proposal) {
					return
				}
			}
		}
	}
}
