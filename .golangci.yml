version: "2"
linters:
  default: standard
  enable: [bodyclose, errorlint, misspell, nilnil, unconvert, unparam, wastedassign]
  exclusions:
    generated: strict
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
