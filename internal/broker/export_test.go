package broker

import "holloway.example/rootcast/internal/model/kv"

// GetPolicy returns the policy of the broker's head.
func (b *Broker) GetPolicy() *kv.Policy { return b.server.Head.Policy }
