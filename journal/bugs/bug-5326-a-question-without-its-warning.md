# 5326: with its output redirected, `unbond 10` asked about $10 and gave up the whole seat

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** `kestrel unbond 10 >unbond.log` at a terminal showed only "This is a return of stake of $10.00... Sign it?". After a yes the stake fell from $100,000 to 0.

**Cause.** A terminal turns a guard into a warning. That went to standard output, and the question to standard error.

**Fix.** If notes go anywhere but where questions do, each question begins with all the notes since the last. Marking single warnings was the other option. About fifteen notes can come before a question, and the next one would have been forgotten.

**Test.** `TestAQuestionComesWithItsWarningsThoughTheOutputGoesElsewhere`.

**Cost.** The log keeps its lines, so with `| tee` the screen shows them twice.
