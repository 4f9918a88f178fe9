package upstream

import (
	"cmp"

	"holloway.example/rootcast/internal/model/wire"
)

// ForwardOffer sends message to the parent or, below a member, to every member.
func (u *Upstream) ForwardOffer(message *wire.Offer, done func(*wire.ValueReply, error)) {
	if u.parent == nil || u.parent.IsToRelay() {
		Call(u.GetUploadLink(), message, done)
		return
	}
	if u.offerLinks == nil {
		u.offerLinks = map[int]*Link{}
	}
	openCount := len(u.config.Parents)
	var firstErr error
	for index := range u.config.Parents {
		if link := u.offerLinks[index]; link == nil || link.isClosed {
			u.offerLinks[index] = u.dial(index, bulkLink)
		}
		Call(u.offerLinks[index], message, func(reply *wire.ValueReply, err error) {
			firstErr = cmp.Or(firstErr, err)
			if openCount--; openCount == 0 {
				done(reply, firstErr)
			}
		})
	}
}
