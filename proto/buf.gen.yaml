version: v2
plugins:
  - local: protoc-gen-go
    out: ..
    opt: module=github.com/lanternet/lanternet
  - local: protoc-gen-connect-go
    out: ..
    opt: [module=github.com/lanternet/lanternet, simple]
