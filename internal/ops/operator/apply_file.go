package operator

import (
	"context"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

// CompareFile returns how the file at path, on the machine of target, differs from its running configuration.
func (f *Fabric) CompareFile(ctx context.Context, target *Node, path string) (api.ConfigResult, error) {
	return AskNode(ctx, f, target, client.Bind(api.LoadConfig, api.ConfigRequest{Path: path}))
}

// ApplyFile applies the file at path to target.
func (f *Fabric) ApplyFile(ctx context.Context, target *Node, path string) (api.ConfigResult, error) {
	return AskNode(ctx, f.withTimeout(f.Timeout+api.LinkRemovalTime), target, client.Bind(api.LoadConfig, api.ConfigRequest{Path: path, ShouldApply: true}))
}
