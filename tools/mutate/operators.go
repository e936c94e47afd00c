package main

import (
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

// mistaken lists what might be written in the place of an operator.
var mistaken = map[token.Token][]string{
	token.LSS: {"<=", ">"}, token.LEQ: {"<", "=="}, token.GTR: {">=", "<"}, token.GEQ: {">", "=="},
	token.EQL: {"!="}, token.NEQ: {"=="}, token.LAND: {"||"}, token.LOR: {"&&"},
	token.ADD: {"-"}, token.SUB: {"+"}, token.MUL: {"+"}, token.QUO: {"*"}, token.REM: {"/"},
	token.SHL: {">>"}, token.SHR: {"<<"}, token.AND: {"|"}, token.OR: {"&"}, token.XOR: {"|"}, token.AND_NOT: {"&"},
	token.ADD_ASSIGN: {"-=", "="}, token.SUB_ASSIGN: {"+=", "="}, token.OR_ASSIGN: {"&=", "="}, token.MUL_ASSIGN: {"="},
	token.INC: {"--"}, token.DEC: {"++"}, token.BREAK: {"continue"}, token.CONTINUE: {"break"},
}

// visit adds the edits of one node, and reports whether to go on into its parts.
func (e *editor) visit(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.BlockStmt:
		e.dropStatements(n.List)
	case *ast.CommClause:
		e.dropStatements(n.Body)
	case *ast.SwitchStmt:
		e.cases(n)
	case *ast.CaseClause:
		e.dropStatements(n.Body)
	case *ast.IfStmt:
		e.force(n.Cond, true)
		e.force(n.Cond, false)
	case *ast.ForStmt:
		e.runOnce(n.Body)
	case *ast.RangeStmt:
		e.runOnce(n.Body)
	case *ast.AssignStmt:
		e.assignment(n)
	case *ast.IncDecStmt:
		e.operator(n.TokPos, n.Tok)
	case *ast.BranchStmt:
		e.operator(n.TokPos, n.Tok)
	case *ast.ReturnStmt:
		if last := len(n.Results) - 1; last > 0 && e.text(n.Results[last]) == "false" {
			e.expression(n.Results[last])
			return false // nobody reads the values that come with a refusal
		}
		e.results(n.Results)
	case ast.Expr:
		return e.expression(n)
	}
	return true
}

func (e *editor) expression(expr ast.Expr) bool {
	if e.Types[expr].IsType() {
		return false
	}
	switch n := expr.(type) {
	case *ast.BinaryExpr:
		e.binary(n)
	case *ast.UnaryExpr:
		if n.Op == token.NOT || n.Op == token.SUB || n.Op == token.XOR {
			e.replace(n, e.text(n.X))
		}
	case *ast.CallExpr:
		return e.call(n)
	case *ast.CompositeLit:
		e.literal(n)
	case *ast.BasicLit:
		e.constant(n, nil)
	case *ast.Ident:
		e.constant(n, n)
	case *ast.SelectorExpr:
		e.constant(n, n.Sel)
		e.otherField(n)
		ast.Inspect(n.X, e.visit)
		return false
	}
	return true
}

func (e *editor) operator(at token.Pos, op token.Token) {
	for _, other := range mistaken[op] {
		e.add(at, at+token.Pos(len(op.String())), other, other)
	}
}

// force makes a condition always true, or always false.
func (e *editor) force(condition ast.Expr, value bool) {
	text, shown := "(false && (", "false"
	if value {
		text, shown = "(true || (", "true"
	}
	e.add(condition.Pos(), condition.End(), text+e.text(condition)+"))", shown)
}

// binary changes the operator, and leaves out each operand.
func (e *editor) binary(n *ast.BinaryExpr) {
	if is(e.TypeOf(n), types.IsString) {
		return
	}
	e.operator(n.OpPos, n.Op)
	switch n.Op {
	case token.LAND, token.LOR:
		e.force(n.X, n.Op == token.LAND)
		e.force(n.Y, n.Op == token.LAND)
	case token.ADD, token.SUB, token.MUL, token.QUO, token.REM, token.AND, token.OR, token.AND_NOT, token.SHL, token.SHR:
		if _, literal := n.Y.(*ast.BasicLit); !literal || n.Op != token.ADD && n.Op != token.SUB {
			e.replace(n, e.text(n.X))
		}
		if n.Op == token.ADD || n.Op == token.MUL || n.Op == token.OR {
			e.replace(n, e.text(n.Y))
		}
	}
}

func (e *editor) cases(n *ast.SwitchStmt) {
	for _, clause := range n.Body.List {
		list := clause.(*ast.CaseClause).List
		for i, c := range list {
			switch {
			case n.Tag == nil:
				e.force(c, false)
			case i > 0:
				e.add(list[i-1].End(), c.End(), "", "")
			case len(list) > 1:
				e.add(c.Pos(), list[1].Pos(), "", "")
			}
		}
	}
}

// dropStatements leaves out each statement that declares nothing. That includes the steps that undo others.
func (e *editor) dropStatements(list []ast.Stmt) {
	for _, statement := range list {
		switch s := statement.(type) {
		case *ast.AssignStmt:
			if s.Tok == token.DEFINE {
				continue
			}
		case *ast.ExprStmt, *ast.IncDecStmt, *ast.DeferStmt, *ast.GoStmt, *ast.SendStmt, *ast.BranchStmt, *ast.ForStmt, *ast.RangeStmt:
		default:
			continue
		}
		e.add(statement.Pos(), statement.End(), "if false { "+e.text(statement)+" }", "dropped")
	}
}

func (e *editor) runOnce(body *ast.BlockStmt) {
	e.add(body.Lbrace, body.End(), strings.TrimSuffix(e.text(body), "}")+"; break }", "only once")
}

// assignment changes the operator, swaps the values, and leaves out one of several targets.
func (e *editor) assignment(n *ast.AssignStmt) {
	e.operator(n.TokPos, n.Tok)
	e.swap(n.Rhs)
	if n.Tok == token.ASSIGN && len(n.Lhs) > 1 {
		for _, target := range n.Lhs {
			e.add(target.Pos(), target.End(), "*new("+e.text(target)+")", "dropped") // it assigns to a copy
		}
	}
}

// results swaps the results, hides an error, and forces a verdict.
func (e *editor) results(list []ast.Expr) {
	e.swap(list)
	for _, result := range list {
		switch t := e.Types[result]; {
		case t.Value != nil || t.Type == nil:
		case types.Identical(t.Type, types.Universe.Lookup("error").Type()):
			e.add(result.Pos(), result.End(), "func(error) error { return nil }("+e.text(result)+")", "nil")
		case is(t.Type, types.IsBoolean):
			e.force(result, true)
			e.force(result, false)
		}
	}
}

// swap exchanges neighbours of one type.
func (e *editor) swap(list []ast.Expr) {
	for i := 1; i < len(list); i++ {
		a, b := list[i-1], list[i]
		if ta, tb := e.TypeOf(a), e.TypeOf(b); ta != nil && tb != nil && types.Identical(ta, tb) && e.text(a) != e.text(b) {
			swapped := e.text(b) + ", " + e.text(a)
			e.add(a.Pos(), b.End(), swapped, swapped)
		}
	}
}

func (e *editor) call(n *ast.CallExpr) bool {
	switch name := e.text(n.Fun); name {
	case "fmt.Errorf", "fmt.Sprintf", "errors.New", "panic":
		return false // the wording of a message is no rule
	case "make":
		if len(n.Args) == 3 {
			ast.Inspect(n.Args[1], e.visit)
			return false // a capacity changes only the speed
		}
	case "min", "max":
		e.replace(n.Fun, map[string]string{"min": "max", "max": "min"}[name])
		for i := range n.Args {
			var others []string
			for _, arg := range slices.Delete(slices.Clone(n.Args), i, i+1) {
				others = append(others, e.text(arg))
			}
			e.replace(n, name+"("+strings.Join(others, ", ")+")")
		}
	case "slices.Clone", "bytes.Clone", "maps.Clone":
		e.replace(n, e.text(n.Args[0]))
	case "bytes.Equal", "slices.Equal": // the order of their arguments does not matter
	default:
		e.swap(n.Args)
	}
	return true
}

// literal swaps the elements of a literal, or leaves out one that has a key.
func (e *editor) literal(n *ast.CompositeLit) {
	for i, element := range n.Elts {
		if _, row := element.(*ast.CompositeLit); i > 0 && !row { // the order of a table's rows seldom matters
			e.swap(n.Elts[i-1 : i+1])
		}
		if pair, ok := element.(*ast.KeyValueExpr); ok {
			rest := string(e.source[e.file.Offset(pair.End()):])
			e.add(pair.Pos(), pair.End()+token.Pos(len(rest)-len(strings.TrimPrefix(rest, ","))), "", "dropped")
		}
	}
}

// constant flips a truth value, moves a number by one, and takes another member of an enumeration.
func (e *editor) constant(n ast.Expr, name *ast.Ident) {
	value := e.Types[n].Value
	switch {
	case value == nil:
	case value.Kind() == constant.Bool:
		e.add(n.Pos(), n.End(), "!"+e.text(n), constant.UnaryOp(token.NOT, value, 0).String())
	case value.Kind() != constant.Int:
	case name != nil && e.otherConstant(name):
	default:
		e.add(n.Pos(), n.End(), "("+e.text(n)+"+1)", e.text(n)+"+1")
		e.add(n.Pos(), n.End(), "("+e.text(n)+"-1)", e.text(n)+"-1")
	}
}

// otherConstant replaces a constant of a named type by the next one that its
// package declares. It reports whether there is such a constant.
func (e *editor) otherConstant(name *ast.Ident) bool {
	used := e.Uses[name]
	if _, named := used.Type().(*types.Named); !named || used.Pkg() == nil {
		return false
	}
	var members []types.Object
	for _, candidate := range used.Pkg().Scope().Names() {
		c, ok := used.Pkg().Scope().Lookup(candidate).(*types.Const)
		if ok && c.Exported() == used.Exported() && types.Identical(c.Type(), used.Type()) {
			members = append(members, c)
		}
	}
	return e.next(name, members)
}

// otherField replaces a field by the next one of the same type in its struct.
func (e *editor) otherField(n *ast.SelectorExpr) {
	selection := e.Selections[n]
	if selection == nil || selection.Kind() != types.FieldVal {
		return
	}
	holder := selection.Recv().Underlying()
	if pointer, ok := holder.(*types.Pointer); ok {
		holder = pointer.Elem().Underlying()
	}
	var alike []types.Object
	if fields, ok := holder.(*types.Struct); ok {
		for field := range fields.Fields() {
			if types.Identical(field.Type(), selection.Type()) {
				alike = append(alike, field)
			}
		}
	}
	e.next(n.Sel, alike)
}

// next replaces a name by the one after it in a circular list, if the list has it and another.
func (e *editor) next(name *ast.Ident, list []types.Object) bool {
	i := slices.IndexFunc(list, func(o types.Object) bool { return o.Name() == name.Name })
	if i < 0 || len(list) < 2 {
		return false
	}
	e.replace(name, list[(i+1)%len(list)].Name())
	return true
}

func is(t types.Type, kind types.BasicInfo) bool {
	basic, ok := t.Underlying().(*types.Basic)
	return ok && basic.Info()&kind != 0
}
