// Command evpn runs and inspects the nodes of an EVPN fabric, and tests whole fabrics in a lab.
package main

import (
	"os"

	"bilvane.example/evpn/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr))
}
