package dev.knotwork.guard.inputs;

import java.util.List;

/**
 * The events that the patched JDK reports, each with its places there. A place is where all the ways to an input meet,
 * so that no list of public methods is needed. A JDK that lacks one of them cannot be patched.
 *
 * <p>A place is written {@code class.method}, with the start of its descriptor if only some overloads are meant. The
 * report comes on entry and has the first two parameters. An answer is returned in place of running the method.
 */
@SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
public enum Source {
    ZONE("java/util/TimeZone.getDefaultRef"),
    /** It reports the zone or its name. */
    ZONE_RULES(
            "java/time/ZoneRegion.getRules",
            "java/time/ZoneRegion.getOffset",
            "java/time/zone/ZoneRulesProvider.getVersions",
            "sun/util/calendar/ZoneInfoFile.getZoneInfo(Ljava/lang/String;)"),
    /** A look at which zones there are, or a search among them that found nothing. */
    ZONE_NAMES("java/time/zone/ZoneRulesProvider.getAvailableZoneIds", "java/time/zone/ZoneRulesException.<init>"),
    /** The same for the other providers that the JDK loads once for the whole JVM. */
    INSTALLED_PROVIDERS(
            "java/nio/charset/Charset.providers",
            "java/nio/file/spi/FileSystemProvider.installedProviders",
            "java/nio/file/ProviderNotFoundException.<init>",
            "java/nio/file/FileSystemNotFoundException.<init>",
            "java/nio/file/Files.probeContentType",
            "java/net/MalformedURLException.<init>"),
    LOCALE("java/util/Locale.getDefault"),
    CHARSET("java/nio/charset/Charset.defaultCharset"),
    LINE_SEPARATOR("java/lang/System.lineSeparator"),
    CORES("java/lang/Runtime.availableProcessors"),
    PARALLELISM("java/util/concurrent/ForkJoinPool.getCommonPoolParallelism"),

    /** It reports the pool, which may be any. */
    POOL_PARALLELISM("java/util/concurrent/ForkJoinPool.getParallelism"),

    HEAP("java/lang/Runtime.maxMemory"),
    MEMORY_IN_USE("java/lang/Runtime.freeMemory", "java/lang/Runtime.totalMemory"),

    /** It reports the thread, and the name that it has. */
    THREAD_NAME("java/lang/Thread.getName"),

    PROCESS_ID("java/lang/ProcessHandleImpl.current"),

    SECURITY_PROPERTY("java/security/Security.getProperty"),

    /** Whatever else asks the machine: any native method that is not listed as giving no input. */
    UNLISTED(
            "java/lang/management/ManagementFactory.getOperatingSystemMXBean",
            "java/lang/management/ManagementFactory.getRuntimeMXBean",
            "java/lang/management/ManagementFactory.getPlatformMXBean",
            "com/sun/jmx/mbeanserver/JmxMBeanServer.getAttribute",
            "com/sun/jmx/mbeanserver/JmxMBeanServer.invoke"),

    /** Into how many parts a parallel stream is cut, which decides the last bits of its sum. */
    STREAM_PARTS("java/util/stream/AbstractTask.getLeafTarget"),

    PROPERTY("java/lang/System.getProperty"),
    PROPERTIES("java/lang/System.getProperties"),
    VARIABLE("java/lang/System.getenv(Ljava/lang/String;)"),
    VARIABLES("java/lang/System.getenv()", "java/lang/ProcessBuilder.environment()"),

    /** A look at the security providers, or a search among them that found nothing. */
    PROVIDERS(
            "java/security/Security.getProviders()",
            "java/security/Security.getProvider(",
            "java/security/NoSuchAlgorithmException.<init>",
            "java/security/NoSuchProviderException.<init>"),

    /** An algorithm is taken from the first provider that has it. */
    PROVIDER_ORDER("java/security/Provider$Service.newInstance"),

    /** The JDK does not open a zip file again that anybody has open. */
    READ_FILE(
            "java/io/FileInputStream.open(",
            "sun/nio/fs/UnixFileSystemProvider.copy",
            "java/util/zip/ZipFile$Source.get("),

    /** The answer to these two is the file to open instead. */
    WRITE_FILE("java/io/FileOutputStream.open("),
    OPEN_FILE(
            "java/io/RandomAccessFile.open(",
            "sun/nio/fs/UnixSecureDirectoryStream.newByteChannel(Ljava/nio/file/Path;",
            "sun/nio/fs/UnixFileSystemProvider.newByteChannel",
            "sun/nio/fs/UnixFileSystemProvider.newFileChannel",
            "sun/nio/fs/UnixFileSystemProvider.newAsynchronousFileChannel"),
    CREATE_FILE(
            "java/io/UnixFileSystem.createFileExclusively(",
            "java/io/UnixFileSystem.createDirectory(",
            "sun/nio/fs/UnixFileSystemProvider.createDirectory",
            "sun/nio/fs/UnixFileSystemProvider.createSymbolicLink"),
    DELETE_FILE(
            "java/io/UnixFileSystem.delete(",
            "java/io/File.deleteOnExit",
            "sun/nio/fs/UnixSecureDirectoryStream.implDelete",
            "sun/nio/fs/UnixFileSystemProvider.implDelete"),
    MOVE_FILE(
            "java/io/UnixFileSystem.rename(",
            "sun/nio/fs/UnixFileSystemProvider.move",
            "sun/nio/fs/UnixSecureDirectoryStream.move(Ljava/nio/file/Path;"),

    /** A change of a file's times, owner or permissions. */
    TOUCH_FILE(
            "java/io/UnixFileSystem.setLastModifiedTime(",
            "java/io/UnixFileSystem.setPermission(",
            "java/io/UnixFileSystem.setReadOnly(",
            "sun/nio/fs/LinuxDosFileAttributeView.updateDosAttribute",
            "sun/nio/fs/UnixUserDefinedFileAttributeView.write(Ljava/lang/String;",
            "sun/nio/fs/UnixUserDefinedFileAttributeView.delete",
            "sun/nio/fs/UnixFileAttributeViews$Basic.setTimes",
            "sun/nio/fs/UnixFileAttributeViews$Posix.setMode",
            "sun/nio/fs/UnixFileAttributeViews$Posix.setOwners",
            "sun/nio/fs/UnixSecureDirectoryStream$BasicFileAttributeViewImpl.setTimes",
            "sun/nio/fs/UnixSecureDirectoryStream$PosixFileAttributeViewImpl.setPermissions",
            "sun/nio/fs/UnixSecureDirectoryStream$PosixFileAttributeViewImpl.setOwners"),

    /** A hard link. What a symbolic one leads to needs no report, since a file is judged by its real path. */
    LINK_FILE("sun/nio/fs/UnixFileSystemProvider.createLink"),

    LIST_FOLDER(
            "java/io/UnixFileSystem.list(",
            "sun/nio/fs/UnixFileSystemProvider.newDirectoryStream",
            "sun/nio/fs/UnixSecureDirectoryStream.newDirectoryStream(Ljava/nio/file/Path;",
            "sun/nio/fs/UnixPath.register"),

    /** The JDK looks at a file's size and times for many ends of its own, so these are public methods. */
    MEASURE_FILE(
            "java/io/UnixFileSystem.getLength(",
            "java/io/UnixFileSystem.getLastModifiedTime(",
            "java/nio/file/Files.size",
            "java/nio/file/Files.getOwner",
            "java/nio/file/Files.readSymbolicLink",
            "java/nio/file/Files.getLastModifiedTime",
            "java/nio/file/Files.readAttributes",
            "sun/nio/fs/UnixSecureDirectoryStream$BasicFileAttributeViewImpl.readAttributes",
            "sun/nio/fs/UnixSecureDirectoryStream$PosixFileAttributeViewImpl.readAttributes",
            "sun/nio/fs/UnixFileAttributeViews$Basic.<init>"),

    /** Whether a file is there, of what kind, and where its links lead. */
    TEST_FILE(
            "java/io/UnixFileSystem.hasBooleanAttributes(",
            "java/io/UnixFileSystem.checkAccess(",
            "java/io/UnixFileSystem.canonicalize(",
            "sun/nio/fs/UnixPath.toRealPath",
            "sun/nio/fs/UnixPath.openForAttributeAccess",
            "sun/nio/fs/UnixNativeDispatcher.access(",
            "sun/nio/fs/UnixNativeDispatcher.stat(",
            "sun/nio/fs/UnixNativeDispatcher.stat2(",
            "sun/nio/fs/UnixNativeDispatcher.lstat("),

    /** It reports the attributes, which no longer know their file's name. */
    FILE_TIME(
            "sun/nio/fs/UnixFileAttributes.lastModifiedTime",
            "sun/nio/fs/UnixFileAttributes.lastAccessTime",
            "sun/nio/fs/UnixFileAttributes.creationTime"),
    /** It reports the open jar, and the entry or its name. */
    JAR_ENTRY(
            "java/util/zip/ZipFile.getEntry", "java/util/zip/ZipFile.getInputStream", "java/util/jar/JarFile.getEntry"),
    /** It reports the open jar. */
    JAR_LISTING(
            "java/util/zip/ZipFile.entries",
            "java/util/zip/ZipFile.stream",
            "java/util/zip/ZipFile.size",
            "java/util/zip/ZipFile.jarEntries",
            "java/util/zip/ZipFile.jarStream",
            "java/util/zip/ZipFile.entryNameStream"),
    /** It reports the open jar, or the package that has kept a part of its manifest. */
    MANIFEST(
            "java/util/jar/JarFile.getManifest",
            "java/lang/Package.getSpecificationTitle",
            "java/lang/Package.getSpecificationVersion",
            "java/lang/Package.getSpecificationVendor",
            "java/lang/Package.getImplementationTitle",
            "java/lang/Package.getImplementationVersion",
            "java/lang/Package.getImplementationVendor",
            "java/lang/Package.isCompatibleWith",
            "java/lang/Package.isSealed",
            "java/lang/Package.toString"),
    /** The answer is the table of open file systems to use. See {@link JarTablesPatch}. */
    JAR_FILE_SYSTEMS(),
    /** The answer is the table of the jars that connections have handed out. */
    JAR_FILES(),
    /** It reports the file system. */
    CLOSE_JAR_FILE_SYSTEM("jdk/nio/zipfs/ZipFileSystem.close"),
    /** The way to foreign code that needs no library of its own. */
    NATIVE_LINKER("java/lang/foreign/Linker.nativeLinker"),

    /** It reports the file or path that is being made absolute. */
    WORKING_FOLDER(
            "java/io/UnixFileSystem.resolve(Ljava/io/File;)",
            "sun/nio/fs/UnixPath.toAbsolutePath()Lsun/nio/fs/UnixPath;"),

    NETWORK(
            "sun/nio/ch/Net.connect(",
            "sun/nio/ch/Net.bind(",
            "sun/nio/ch/NioSocketImpl.read(",
            "sun/nio/ch/UnixDomainSockets.connect(",
            "sun/nio/ch/UnixDomainSockets.bind(",
            "java/net/InetAddress.getAllByName0",
            "java/net/InetAddress.getHostFromNameService",
            "java/net/InetAddress.isReachable(Ljava/net/NetworkInterface;",
            "jdk/internal/net/http/HttpClientImpl.sendAsync",
            "jdk/internal/net/http/HttpClientImpl.newWebSocketBuilder"),
    /** These two depend on properties that the JDK has read once, for the worker. */
    ADDRESS_SETTINGS("java/net/InetAddress.getLoopbackAddress", "java/net/InetAddress.anyLocalAddress"),
    TLS_SETTINGS(
            "javax/net/ssl/SSLContext.getDefault",
            "javax/net/ssl/SSLContext.getInstance",
            "javax/net/ssl/HttpsURLConnection.getDefaultSSLSocketFactory"),
    HOST_NAME("java/net/InetAddress.getLocalHost"),
    /** It reports the builder. */
    PROCESS("java/lang/ProcessBuilder.start(["),
    /** It reports the process. */
    PROCESS_STARTED("java/lang/ProcessImpl.initStreams"),
    PROCESS_DESTROYED("java/lang/ProcessHandleImpl.destroyProcess"),
    /** It reports the message. */
    IO_ERROR("java/io/IOException.<init>(Ljava/lang/String;)"),

    /** A read of {@code System.in}, which the handler has replaced. */
    STANDARD_INPUT(),

    CLOCK(
            "java/time/Clock.currentInstant",
            "java/time/Clock$SystemClock.millis",
            "java/time/Clock$SystemInstantSource.millis",
            "java/util/Date.<init>()",
            "java/net/HttpCookie.expiryDate2DeltaSeconds",
            "java/rmi/server/UID.<init>()"),

    /** A {@code Calendar} is used while a part of it is still what it took from the clock. */
    TODAY(),

    /** A look at when a task is due. */
    TIMER(
            "java/util/concurrent/ScheduledThreadPoolExecutor$ScheduledFutureTask.getDelay",
            "java/util/concurrent/DelayScheduler$ScheduledForkJoinTask.getDelay",
            "java/util/TimerTask.scheduledExecutionTime"),

    LOG_TIME(
            "java/util/logging/LogRecord.getMillis",
            "java/util/logging/LogRecord.getInstant",
            "java/util/logging/LogRecord.writeObject"),

    /** A format uses the year, or the very moment, at which the clock has made its century start. See {@link CenturyPatch}. */
    CENTURY(),
    CENTURY_START(),

    SET_ZONE("java/util/TimeZone.setDefault("),
    SET_LOCALE("java/util/Locale.setDefault"),
    SET_PROPERTY("java/lang/System.setProperty", "java/lang/System.clearProperty"),
    SET_SECURITY_PROPERTY("java/security/Security.setProperty"),
    SET_PROVIDERS("java/security/Security.insertProviderAt", "java/security/Security.removeProvider"),

    /** A change that only says where output and errors go. */
    SET_OUTPUT(
            "java/lang/System.setOut(",
            "java/lang/System.setErr(",
            "java/lang/Thread.setDefaultUncaughtExceptionHandler"),

    /** It reports the pool, which may be any. */
    SET_PARALLELISM("java/util/concurrent/ForkJoinPool.setParallelism"),
    SET_OTHER(
            "java/lang/System.setIn(",
            "java/lang/System.setProperties",
            "java/time/zone/ZoneRulesProvider.registerProvider(",
            "java/net/URL.setURLStreamHandlerFactory",
            "java/net/URLConnection.setContentHandlerFactory",
            "java/net/URLConnection.setFileNameMap",
            "java/net/Authenticator.setDefault",
            "java/net/CookieHandler.setDefault",
            "java/net/ProxySelector.setDefault",
            "java/net/ResponseCache.setDefault",
            "java/io/ObjectInputFilter$Config.setSerialFilter",
            "javax/net/ssl/SSLContext.setDefault",
            "javax/net/ssl/HttpsURLConnection.setDefaultHostnameVerifier",
            "javax/net/ssl/HttpsURLConnection.setDefaultSSLSocketFactory"),

    SHUTDOWN_HOOK("java/lang/Runtime.addShutdownHook"),

    /** The answer is the file to load instead. */
    NATIVE_LIBRARY("jdk/internal/loader/NativeLibraries.loadLibrary(Ljava/lang/Class;Ljava/io/File;)"),

    /** The same by a name or a path, for foreign functions. */
    FOREIGN_LIBRARY("jdk/internal/loader/RawNativeLibraries.load(Ljava/lang/String;)"),

    /** What comes before that for a path, while its links are still there. */
    FOREIGN_LIBRARY_PATH("jdk/internal/loader/RawNativeLibraries.load(Ljava/nio/file/Path;)"),

    /**
     * A call of a foreign function, or of a program's native method, whose class it then reports. A worker gives such a
     * method a body that reports. For a class that it has not adapted, reflection does, and the JVM's search for the code.
     */
    NATIVE_CALL("java/lang/ClassLoader.findNative(Ljava/lang/ClassLoader;"),

    /** These three are static fields. A read reports the value, and a write reports it with {@code true}. */
    PROVIDER_LIST("sun/security/jca/Providers.providerList"),

    DRIVERS("java/sql/DriverManager.registeredDrivers"),
    DRIVERS_LOADED("java/sql/DriverManager.driversInitialized"),

    /** The JVM makes one of these whenever an initializer fails, whatever that threw. */
    FAILED_INITIALIZER("java/lang/ExceptionInInitializerError.<init>"),

    MISSING_CLASS("java/lang/NoClassDefFoundError.<init>(Ljava/lang/String;)"),

    /** It reports the exception, whose message may name a local variable. */
    NULL_MESSAGE("java/lang/NullPointerException.getMessage"),

    /** A virtual thread is about to park or to sleep, or to do so again after it was woken. */
    PARK("java/lang/VirtualThread.park(", "java/lang/VirtualThread.parkNanos("),

    /** A wait with a time limit has ended. See {@link WaitPatch}. */
    TIMED_WAIT(),

    /** A {@code CompletableFuture} is given a time limit, and that limit runs out. */
    FUTURE_LIMIT("java/util/concurrent/CompletableFuture$Timeout.<init>"),
    FUTURE_EXPIRES(),

    /** A handler has caught something that may be a fault, or a thread has died of any throwable. */
    CAUGHT("java/lang/Thread.dispatchUncaughtException"),

    /** A write to an open file, a use of a socket or a process, or a call of a database. */
    OUTSIDE();

    final List<String> places;

    Source(String... places) {
        this.places = List.of(places);
    }

    public boolean isAboutFile() {
        return compareTo(READ_FILE) >= 0 && compareTo(TEST_FILE) <= 0;
    }

    public boolean isAboutJar() {
        return this == JAR_ENTRY || this == JAR_LISTING || this == MANIFEST;
    }

    public boolean isField() {
        return this == PROVIDER_LIST || this == DRIVERS || this == DRIVERS_LOADED;
    }
}
