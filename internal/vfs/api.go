package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/vfs/dirpage"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/filereader"
	"github.com/leasefs/leasefs/internal/vfs/lockrange"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/namespace"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// These types of the subpackages are part of the methods of FileSystem.
type (
	Attributes      = metacache.Attributes
	CacheLease      = metacache.CacheLease
	Name            = metacache.NameKey
	NameHint        = metacache.NameHint
	NameUse         = metacache.NameUse
	DirectoryEntry  = dirpage.Entry
	SendFunc        = filereader.SendFunc
	AllocateOptions = filedata.AllocateOptions
	LockObserver    = lockrange.Observer
	StallPolicy     = txn.StallPolicy
	CheckedTrees    = namespace.CheckedTrees
	Caller          = namespace.Caller
	NewInode        = namespace.NewInode
	RemovalOptions  = namespace.RemovalOptions
	RenameMode      = namespace.RenameMode
	Scope           = namespace.Scope
)

// The values of NameUse and RenameMode.
const (
	NameRead         = metacache.NameRead
	NameCreate       = metacache.NameCreate
	NameRenameSource = metacache.NameRenameSource
	NameRenameTarget = metacache.NameRenameTarget
	NameRemove       = metacache.NameRemove
	RenameReplace    = namespace.RenameReplace
	RenameNoReplace  = namespace.RenameNoReplace
	RenameExchange   = namespace.RenameExchange
)

// The methods of FileSystem return these errors of the subpackages.
var (
	ErrStalled             = txn.ErrStalled
	ErrNotificationPending = subscription.ErrNotificationPending
	ErrRebound             = namespace.ErrRebound
	ErrIncompleteFile      = completeness.ErrIncompleteFile
)

// WithStallPolicy is txn.WithStallPolicy.
func WithStallPolicy(ctx context.Context, policy *StallPolicy) context.Context {
	return txn.WithStallPolicy(ctx, policy)
}

// WithCheckedTrees is namespace.WithCheckedTrees.
func WithCheckedTrees(ctx context.Context, trees *CheckedTrees) context.Context {
	return namespace.WithCheckedTrees(ctx, trees)
}
