package dev.weft.harness;

import io.trino.jdbc.TrinoConnection;
import io.trino.jdbc.TrinoResultSet;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** One session with one gateway, through the stock Trino JDBC driver. Arrays come back as lists. */
public final class Sql implements AutoCloseable {
    /** A statement that the server refused or could not finish. */
    public static final class Failure extends RuntimeException {
        Failure(SQLException cause) {
            super(String.valueOf(cause.getMessage()).replaceFirst("^Query failed \\(#\\w+\\): ", ""), cause);
        }
    }

    /** What a statement returned. One that returns no rows has no columns. */
    public record Result(List<String> columns, List<List<Object>> rows, long updateCount) {}

    private final Connection connection;
    private boolean tookShortcut;

    private Sql(Connection connection) {
        this.connection = connection;
    }

    public static Sql connect(String jdbcUrl) {
        return connect(jdbcUrl, "test");
    }

    /** Each statement of this session is computed anew, so that one which is repeated reads its files again. */
    public static Sql connect(String jdbcUrl, String user) {
        return open(jdbcUrl, user, Map.of("result_sharing", "false"));
    }

    /** This session takes the results of equal statements, as a client's does by default. */
    public static Sql connectSharing(String jdbcUrl, String user) {
        return open(jdbcUrl, user, Map.of());
    }

    private static Sql open(String jdbcUrl, String user, Map<String, String> properties) {
        try {
            Connection connection = DriverManager.getConnection(jdbcUrl, user, null);
            if (connection instanceof TrinoConnection weft) {
                // The statements about models then return their rows.
                weft.setSessionProperty("training_as_updates", "false");
                properties.forEach(weft::setSessionProperty);
            }
            return new Sql(connection);
        } catch (SQLException e) {
            throw new Failure(e);
        }
    }

    public Connection connection() {
        return connection;
    }

    public Result run(String sql) {
        try (Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return new Result(List.of(), List.of(), statement.getLargeUpdateCount());
            }
            ResultSet results = statement.getResultSet();
            Result result = read(results);
            tookShortcut = results instanceof TrinoResultSet own
                    && own.getStats().getRootStage().isEmpty();
            return result;
        } catch (SQLException e) {
            throw new Failure(e);
        }
    }

    /** Whether the last rows came without a query's stages, as a shared result or on the short path. */
    public boolean tookShortcut() {
        return tookShortcut;
    }

    /** Runs a statement, and returns the number of rows changed. */
    public long execute(String sql) {
        return run(sql).updateCount();
    }

    public List<List<Object>> rows(String sql) {
        return run(sql).rows();
    }

    public List<Object> column(String sql) {
        return rows(sql).stream().map(List::getFirst).toList();
    }

    /** The first column of the only row. */
    public Object value(String sql) {
        List<Object> column = column(sql);
        if (column.size() != 1) {
            throw new IllegalStateException("Expected one row, but got " + column.size() + " from " + sql);
        }
        return column.getFirst();
    }

    public long longValue(String sql) {
        return ((Number) value(sql)).longValue();
    }

    public double doubleValue(String sql) {
        return ((Number) value(sql)).doubleValue();
    }

    private static Result read(ResultSet results) throws SQLException {
        List<String> columns = new ArrayList<>();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
            columns.add(results.getMetaData().getColumnLabel(column));
        }
        List<List<Object>> rows = new ArrayList<>();
        while (results.next()) {
            List<Object> row = new ArrayList<>();
            for (int column = 1; column <= columns.size(); column++) {
                Object value = results.getObject(column);
                row.add(value instanceof Array array ? asLists(array.getArray()) : value);
            }
            rows.add(row);
        }
        return new Result(columns, rows, 0);
    }

    private static Object asLists(Object value) {
        return value instanceof Object[] elements
                ? Arrays.stream(elements).map(Sql::asLists).toList()
                : value;
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new Failure(e);
        }
    }
}
