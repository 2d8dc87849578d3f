package io.ltq.bench.oracle;

import org.apache.jena.sparql.algebra.op.OpDistinct;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.engine.ExecutionContext;
import org.apache.jena.sparql.engine.QueryIterator;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.iterator.QueryIterRepeatApply;
import org.apache.jena.sparql.engine.iterator.QueryIterSingleton;
import org.apache.jena.sparql.engine.main.OpExecutor;

/** ARQ's executor with corrections of two defects that joins with subqueries expose. */
class SubqueryExecutor extends OpExecutor {
    SubqueryExecutor(ExecutionContext context) {
        super(context);
    }

    @Override
    protected QueryIterator execute(OpJoin join, QueryIterator input) {
        return startIterator(super.execute(join, input));
    }

    @Override
    protected QueryIterator execute(OpLeftJoin join, QueryIterator input) {
        return startIterator(super.execute(join, input));
    }

    /** ARQ streams the left rows of a join through a DISTINCT on its right, which drops their duplicates. */
    @Override
    protected QueryIterator execute(OpDistinct distinct, QueryIterator input) {
        if (input.isJoinIdentity()) {
            return super.execute(distinct, input);
        }
        return new QueryIterRepeatApply(input, execCxt) {
            @Override
            protected QueryIterator nextStage(Binding row) {
                return SubqueryExecutor.super.execute(distinct, QueryIterSingleton.create(row, execCxt));
            }
        };
    }

    /** A hash join that is closed before its first use throws NullPointerException. */
    private static QueryIterator startIterator(QueryIterator rows) {
        boolean unused = rows.hasNext();
        return rows;
    }
}
