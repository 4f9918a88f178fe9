package rootcast

import (
	"context"
	"errors"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
)

// GrantPrefix implements target.UserDialer.
func (c *cluster) GrantPrefix(ctx context.Context, user uint32, prefix string) error {
	if c.launched == nil {
		return errors.ErrUnsupported
	}
	clusterFile := c.launched.ClusterFile
	members, err := adminclient.Load(clusterFile, credentials.Path(config.CredentialsDirectory(clusterFile), credentials.AdminName))
	if err == nil {
		_, err = members.ChangePolicy(ctx, kv.PolicyChange{Kind: kv.ChangeGrantWrite, User: user, Prefix: []byte(prefix)})
	}
	return err
}

// DialAsUser implements target.UserDialer.
func (c *cluster) DialAsUser(ctx context.Context, endpointIndex int, user uint32) (target.Connection, error) {
	dialed, err := client.DialAsUser(ctx, user, c.endpoints[endpointIndex])
	if err != nil {
		return nil, err
	}
	return connection{dialed, c.store}, nil
}
