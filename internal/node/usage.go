package node

import (
	"context"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
)

// MeasureUsage sends query to the members of cluster as the administrator. It waits for answers until timeout after the query's window.
func MeasureUsage(ctx context.Context, cluster *config.Cluster, credentialsFile string, query usage.Query, timeout time.Duration) (*survey.UsageResult, error) {
	loaded, err := cluster.LoadCredentials(credentialsFile)
	if err != nil {
		return nil, err
	} else if loaded.Identity.Role != event.RoleAdmin {
		return nil, kv.Errorf(kv.CodePermissionDenied, "credentials %q have role %q, expected %q", credentialsFile, loaded.Identity.Role, event.RoleAdmin)
	}
	loop, err := transport.NewLoop(transport.NewAuthenticator(loaded, 0), transport.DefaultLimits())
	if err != nil {
		return nil, err
	}
	defer loop.Close()
	var members []event.Endpoint
	for _, member := range cluster.Members {
		members = append(members, event.Endpoint{Name: member.Name, Address: member.Address, Service: event.ServiceStore})
	}
	results := make(chan *survey.UsageResult, 1)
	loop.Post(func() {
		survey.CollectUsage(loop, members, rand.Uint64()|1, query, query.Window+timeout, func(result *survey.UsageResult) { results <- result })
	})
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
