package io.ltq.engine.rdf;

import java.util.Iterator;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/**
 * Jena's global datatype registry, except that an unknown datatype in a pod's document is not registered. Jena's
 * parsers look up every datatype they meet and accept no other registry, so a pod could otherwise fill the heap for
 * good. Every call outside {@link #runWithoutRegistration} goes to the replaced registry, so an application that embeds
 * the engine and uses Jena itself sees no difference.
 */
final class BoundedTypeMapper extends TypeMapper {
    private static final ThreadLocal<Boolean> REGISTRATION_DISABLED = ThreadLocal.withInitial(() -> false);

    private final TypeMapper delegate;

    private BoundedTypeMapper(TypeMapper delegate) {
        this.delegate = delegate;
    }

    static void installGlobally() {
        JenaSystem.init();
        TypeMapper.setInstance(new BoundedTypeMapper(TypeMapper.getInstance()));
    }

    static void runWithoutRegistration(Runnable parser) {
        REGISTRATION_DISABLED.set(true);
        try {
            parser.run();
        } finally {
            REGISTRATION_DISABLED.remove();
        }
    }

    @Override
    public @Nullable RDFDatatype getSafeTypeByName(@Nullable String iri) {
        if (!REGISTRATION_DISABLED.get()) {
            return delegate.getSafeTypeByName(iri);
        }
        RDFDatatype registered = delegate.getTypeByName(iri);
        return registered != null || iri == null ? registered : new BaseDatatype(iri);
    }

    @Override
    public RDFDatatype getTypeByName(String iri) {
        return delegate.getTypeByName(iri);
    }

    @Override
    public RDFDatatype getTypeByValue(Object value) {
        return delegate.getTypeByValue(value);
    }

    @Override
    public RDFDatatype getTypeByClass(Class<?> javaClass) {
        return delegate.getTypeByClass(javaClass);
    }

    @Override
    public Iterator<RDFDatatype> listTypes() {
        return delegate.listTypes();
    }

    @Override
    public void registerDatatype(RDFDatatype datatype) {
        delegate.registerDatatype(datatype);
    }

    @Override
    public void unregisterDatatype(RDFDatatype datatype) {
        delegate.unregisterDatatype(datatype);
    }
}
