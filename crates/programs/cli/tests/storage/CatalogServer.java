import java.util.HashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/** Serves Iceberg's own REST catalog on loopback, and prints its port. Each argument is a property. It ends with its input. */
public class CatalogServer {
    public static void main(String[] arguments) throws Exception {
        var properties = new HashMap<String, String>();
        for (var argument : arguments) {
            properties.put(argument.split("=", 2)[0], argument.split("=", 2)[1]);
        }
        var catalog = CatalogUtil.buildIcebergCatalog("night", properties, new Configuration());
        var context = new ServletContextHandler();
        context.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(catalog)), "/*");
        var server = new Server(new java.net.InetSocketAddress("127.0.0.1", 0));
        server.setHandler(context);
        server.start();
        System.out.println(server.getURI().getPort());
        System.in.readAllBytes();
        System.exit(0);
    }
}
