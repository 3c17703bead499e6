import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;

/** Drives the gateway at the given URL through the JDBC driver. The table t must have one row. */
public class Jdbc {
    static final String INSERT = "INSERT INTO t VALUES (2)";

    interface Call {
        void run(Connection connection, String sql) throws Exception;
    }

    static final Call PREPARED_UPDATE = (connection, sql) -> connection.prepareStatement(sql).executeUpdate();
    static final List<Call> SINGLE_CALLS = List.of(
        (connection, sql) -> connection.createStatement().execute(sql),
        (connection, sql) -> connection.createStatement().executeUpdate(sql),
        (connection, sql) -> connection.prepareStatement(sql).execute(),
        PREPARED_UPDATE,
        (connection, sql) -> connection.prepareStatement(sql).executeQuery());

    public static void main(String[] arguments) throws Exception {
        // The driver's threads would keep the process alive.
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        Connection usual = DriverManager.getConnection(arguments[0]);
        describesItself(usual.getMetaData());
        writesNothing(usual);
        usual.setAutoCommit(false);
        writesNothing(usual);
        String committing = arguments[0] + "&tidewater-autocommit=true";
        reportsNoFalseCount(DriverManager.getConnection(committing));
        writes(DriverManager.getConnection(committing + "&tidewater-ignore-counts=true"));
        System.exit(0);
    }

    static void describesItself(DatabaseMetaData data) throws Exception {
        List<String> thrown = new ArrayList<>();
        for (Method method : DatabaseMetaData.class.getMethods()) {
            try {
                if (method.getParameterCount() == 0) method.invoke(data);
            } catch (InvocationTargetException error) {
                thrown.add(method.getName() + ": " + error.getCause());
            }
        }
        check(thrown.isEmpty(), thrown.size() + " calls threw: " + thrown);
        check(data.supportsGroupBy() && data.supportsFullOuterJoins() && data.supportsUnionAll(), "SQL is denied");
        check(data.supportsSubqueriesInExists() && data.supportsCorrelatedSubqueries(), "subqueries are denied");
        check(data.supportsResultSetType(ResultSet.TYPE_FORWARD_ONLY), "results are denied");
        check(!data.supportsResultSetType(ResultSet.TYPE_SCROLL_INSENSITIVE), "scrolling is claimed");
        check(!data.supportsConvert(Types.INTEGER, Types.VARCHAR), "CONVERT is claimed");
        check(data.getDefaultTransactionIsolation() == Connection.TRANSACTION_NONE, "transactions are claimed");
        check(!data.supportsTransactionIsolationLevel(Connection.TRANSACTION_SERIALIZABLE), "isolation is claimed");
    }

    static void writesNothing(Connection connection) throws Exception {
        for (String sql : List.of(INSERT, "DROP TABLE t", "CREATE OR REPLACE TABLE t (n BIGINT)")) {
            for (Call call : SINGLE_CALLS) {
                String error = errorOf(call, connection, sql);
                check(error.contains("tidewater-autocommit=true"), sql + " gave: " + error);
            }
        }
        check(count(connection, "t") == 1, "the table has changed");
    }

    static void reportsNoFalseCount(Connection connection) throws Exception {
        for (String sql : List.of(INSERT, "DELETE FROM t", "UPDATE t SET n = 5")) {
            for (Call call : SINGLE_CALLS) {
                String error = errorOf(call, connection, sql);
                check(error.contains("tidewater-ignore-counts=true"), sql + " gave: " + error);
            }
        }
        check(count(connection, "t") == 1 && count(connection, "t WHERE n = 1") == 1, "the table has changed");
    }

    static void writes(Connection connection) throws Exception {
        String error = errorOf(Jdbc::runBatch, connection, INSERT);
        check(error.contains("batch") && count(connection, "t") == 1, "a batch gave: " + error);
        for (Call batch : List.<Call>of(Jdbc::runPlainBatch, Jdbc::runBatchOfValues)) {
            error = errorOf(batch, connection, INSERT);
            check(!error.isEmpty() && count(connection, "t") == 1, "a batch was not refused");
        }
        for (Call call : SINGLE_CALLS) {
            long before = count(connection, "t");
            error = errorOf(call, connection, INSERT);
            check(error.isEmpty() == (call != PREPARED_UPDATE), "an insert gave: " + error);
            check(count(connection, "t") - before == (error.isEmpty() ? 1 : 0), "a wrong count after: " + error);
        }
        check(connection.createStatement().executeUpdate(INSERT) == -1, "the count of an insert is known");
        long rows = count(connection, "t");
        check(connection.createStatement().executeUpdate("CREATE TABLE copy AS SELECT * FROM t") == rows, "a wrong count");
        check(count(connection, "copy") == rows, "the copy differs");
        connection.createStatement().execute("DROP TABLE copy");
    }

    static void runBatch(Connection connection, String sql) throws Exception {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int row = 0; row < 3; row++) statement.addBatch();
        statement.executeBatch();
    }

    static void runPlainBatch(Connection connection, String sql) throws Exception {
        Statement statement = connection.createStatement();
        for (int row = 0; row < 3; row++) statement.addBatch(sql);
        statement.executeBatch();
    }

    static void runBatchOfValues(Connection connection, String sql) throws Exception {
        PreparedStatement statement = connection.prepareStatement(sql.replace("2", "?"));
        for (int row = 0; row < 3; row++) {
            statement.setLong(1, row);
            statement.addBatch();
        }
        statement.executeBatch();
    }

    static String errorOf(Call call, Connection connection, String sql) {
        try {
            call.run(connection, sql);
            return "";
        } catch (Exception error) {
            return error.toString();
        }
    }

    static long count(Connection connection, String table) throws Exception {
        try (ResultSet rows = connection.createStatement().executeQuery("SELECT count(*) FROM " + table)) {
            rows.next();
            return rows.getLong(1);
        }
    }

    static void check(boolean holds, String otherwise) {
        if (!holds) throw new AssertionError(otherwise);
    }
}
