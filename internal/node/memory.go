package node

import (
	"net"
	"net/netip"

	"holloway.example/rootcast/internal/member/memory"
	"holloway.example/rootcast/internal/node/config"
)

// MinMemoryLimitBytes is the smallest MemberOptions.MemoryLimitBytes.
const MinMemoryLimitBytes = memory.MinLimitBytes

// countLocalMembers returns the number of members whose addresses name the same machine as that of the member called name.
func countLocalMembers(members []config.Member, name string) (count int) {
	hosts := map[string]string{}
	for _, member := range members {
		host, _, _ := net.SplitHostPort(member.Address)
		if address, err := netip.ParseAddr(host); err == nil && address.IsLoopback() {
			host = "localhost"
		}
		hosts[member.Name] = host
	}
	for _, host := range hosts {
		if host == hosts[name] {
			count++
		}
	}
	return count
}
