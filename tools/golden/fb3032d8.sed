# In that release a block got its time at the end of its draft.
s/l\.Draft(int64(l\.Height()))/l.Draft()/
s/d\.BuildAndUndo()/d.BuildAndUndo(int64(l.Height()))/
