package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/credentials"
	"holloway.example/rootcast/internal/event"
)

// Initialize validates file and writes it to path, with a new certificate
// authority and all credentials in CredentialsDirectory(path). It changes
// nothing if file is invalid, or if path or that directory exists.
func Initialize(path string, file *File) (*Cluster, error) {
	cluster, err := file.Resolve()
	if err != nil {
		return nil, err
	}
	directory := CredentialsDirectory(path)
	for _, outputPath := range []string{path, directory} {
		if _, err := os.Lstat(outputPath); err == nil {
			return nil, fmt.Errorf("%q already exists: refusing to overwrite a cluster", outputPath)
		}
	}
	authority, err := credentials.NewAuthority()
	if err != nil {
		return nil, err
	}
	if err := authority.Save(directory); err != nil {
		return nil, err
	}
	if err := cluster.IssueMissingCredentials(directory); err != nil {
		return nil, err
	}
	return cluster, file.Save(path)
}

// IssueMissingCredentials writes credentials for the administrator and for each
// node that has none in directory, signed by the authority in directory.
func (c *Cluster) IssueMissingCredentials(directory string) error {
	authority, err := credentials.LoadAuthority(directory)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	issueIfMissing := func(name string, role event.Role) {
		group.Go(func() error {
			if _, err := os.Lstat(credentials.Path(directory, name)); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			issued, err := authority.Issue(name, role)
			if err != nil {
				return err
			}
			return issued.Save(directory)
		})
	}
	issueIfMissing(credentials.AdminName, event.RoleAdmin)
	for _, member := range c.Members {
		issueIfMissing(member.Name, event.RoleMember)
	}
	for _, broker := range c.Brokers {
		issueIfMissing(broker.Name, event.RoleBroker)
	}
	return group.Wait()
}
