package operator

import (
	"context"

	"bilvane.example/evpn/internal/admin"
)

// CompareFile returns how the file at path, on the machine of target, differs from its running configuration.
func (f *Fabric) CompareFile(ctx context.Context, target *Node, path string) (admin.ConfigResult, error) {
	return AskNode(ctx, f, target, admin.LoadConfig.Bind(admin.ConfigRequest{Path: path}))
}

// ApplyFile applies the file at path to target.
func (f *Fabric) ApplyFile(ctx context.Context, target *Node, path string) (admin.ConfigResult, error) {
	return AskNode(ctx, f.withTimeout(f.Timeout+admin.LinkRemovalTime), target, admin.LoadConfig.Bind(admin.ConfigRequest{Path: path, ShouldApply: true}))
}
