package nfs

import (
	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

func (c *compound) lookupName(name string) error {
	location, err := c.resolveName(&c.current, name, model.AccessSearch)
	if err != nil {
		return err
	}
	entry, err := c.client.core.LookupName(location, remote.LookupOptions{})
	if err == nil {
		c.current, c.hasLookup = c.client.makeObject(location, entry.Stat), true
	}
	return err
}

func (c *compound) lookupParent() error {
	err := c.authorizeDirectory(&c.current, model.AccessSearch)
	if err != nil {
		return err
	}
	if c.current.stat.Inode == c.client.remote.Root().Inode {
		return remote.ErrNotFound
	}
	c.current, err = c.client.resolveDirectory(c.current.location.Directory)
	return convertGone(err)
}

// describeSecurity ends SECINFO, whose lookup has ended with lookupErr.
func (c *compound) describeSecurity(lookupErr error) error {
	if lookupErr == nil {
		c.current = object{}
		c.reply.AppendUint32(1, uint32(rpcv2.AUTH_SYS))
	}
	return lookupErr
}

func (c *compound) readSymlink() error {
	if c.current.handle.kind != model.KindSymlink {
		return errInvalid
	}
	err := c.client.resolveObject(&c.current)
	if err != nil {
		return err
	}
	target, err := c.client.core.ReadSymlink(c.current.getRef(), *c.current.stat)
	if err == nil {
		c.reply.AppendString(string(target))
	}
	return err
}
