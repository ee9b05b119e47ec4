package deploy

import (
	"slices"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// RenderWithExtraRacks returns, by name, the file of each reflector that has a switch in extraRacks. The entry of that
// switch also permits those racks.
func (source *Inventory) RenderWithExtraRacks(extraRacks map[fabric.RouterID][]fabric.RackID) (map[string]string, error) {
	contents := map[string]string{}
	for _, current := range source.buildNodes() {
		reflector, isReflector := current.settings.(*config.Reflector)
		if !isReflector || !slices.ContainsFunc(reflector.Switches, func(client config.Client) bool { return len(extraRacks[client.RouterID]) > 0 }) {
			continue
		}
		for index, client := range reflector.Switches {
			reflector.Switches[index].Racks = slices.Concat(client.Racks, extraRacks[client.RouterID])
		}
		content, err := yaml.Marshal(reflector)
		if err != nil {
			return nil, err
		}
		contents[current.Name] = string(content)
	}
	return contents, nil
}
