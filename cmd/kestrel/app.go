package main

type appCmd struct {
	New   appNewCmd   `cmd:"" help:"Write the C source of a small application, to start from."`
	Build appBuildCmd `cmd:"" help:"Compile C into an image that can be deployed."`
}
