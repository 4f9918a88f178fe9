package upstream

import "holloway.example/rootcast/internal/model/wire"

// SendUnpin sends a wire.Unpin, which the parent handles before any later wire.Pin of the link.
func (l *Link) SendUnpin(version uint64) { l.send(wire.UnpinID, &wire.Unpin{Version: version}) }
